# D13: pg_dump exits 0 with no rows for a table that a migration has copied

**Found by** a model that tested transactions independently, and one that tested schema changes.

**How it showed.** A `REPEATABLE READ` transaction read 0 of 100 rows after a migration had changed the table's primary
key and written it.

**Cause.** The copy has a new id, and a table that the snapshot's catalog lacks counted as new, and so as empty.

**Fix.** Such a table gives `40001` if any table of the snapshot's catalog is gone. A copy always replaces an id,
whatever its name is by then.

**Cost.** A really new table gives `40001` after an unrelated `DROP TABLE`, where PostgreSQL shows no rows.

**Test.** `test_a_snapshot_does_not_read_a_copied_table_as_empty` in `tests/cluster/test_concurrent_migrations.py`.
