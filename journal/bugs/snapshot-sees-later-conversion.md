# pg_dump exits 0 with the effects of a later conversion or TRUNCATE

**Found by** a model that tested the operator's tools independently.

**How it showed.** A `REPEATABLE READ` transaction read its snapshot's rows times 100 after a later `ALTER COLUMN amount
TYPE int USING amount * 100`, and no rows after a later `TRUNCATE`.

**Cause.** Shards apply later schema steps to a snapshot, and the coordinator compared only the table's definitions,
which neither statement changes.

**Fix.** It also searches the group's schema history since the snapshot for a drop or a row copy of the table, and gives
`40001`.

**Test.** `test_a_snapshot_does_not_read_rows_that_a_later_schema_change_replaced` in
`tests/cluster/test_concurrent_migrations.py`.
