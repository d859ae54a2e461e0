# The system catalogs showed a table that another coordinator lacked

**Found by** a model that read the code.

**How it showed.** With one coordinator paused, `pg_class` and `to_regclass` on another showed a table whose `CREATE TABLE` still waited for it. The change was committed, so nothing was
lost. But a client that polled for the table and then used it through the lagging coordinator could get `42P01`.

**Cause.** Each coordinator shows a catalog as soon as it has applied it. `ReferenceVisibility` delayed only the statements on a new table.

**Fix.** A statement that has read a system relation or called a catalog function ends only once every coordinator has applied that catalog. The views for monitoring do not wait.
Errors do not either: `42P01` can show a `DROP TABLE` that is not acknowledged yet.

**Cost.** Such a query waits for up to `session_lease_ms` if a coordinator falls silent during a schema change.

**Test.** `test_no_catalog_shows_a_table_that_a_serving_coordinator_lacks` in `tests/cluster/test_reference_visibility.py`.
