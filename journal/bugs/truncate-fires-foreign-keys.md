# D10: TRUNCATE in a transaction fires foreign key actions

**Found by** a model that tested schema changes independently.

**How it showed.** `TRUNCATE depots; ALTER TABLE parcels ADD FOREIGN KEY ... ON DELETE CASCADE NOT VALID; INSERT INTO
depots` emptied `parcels`. Tables that reference each other gave `23503`, and a new primary key gave `23505` from
truncated rows.

**Cause.** The `TRUNCATE` ran as a `DELETE` at the table's next use, under the constraints of that later time.

**Fix.** If the table is in a cycle of foreign keys, or the transaction has redefined a connected table, it is replaced
by an empty table with a new id (`CanTruncateByDelete`). Other tables keep the `DELETE`: a design prototype that always
replaced them failed `pg_restore --jobs` with `40001`.

**Cost.** Those tables get new OIDs, so a concurrent transaction that has truncated one gets `40001`.

**Test.** The `truncate_` scripts in `tests/cluster/test_migration_validation.py`.
