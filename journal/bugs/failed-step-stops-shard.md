# A schema step that failed on restored rows stopped every table of its shard

**Found by** the project's own list of known issues, after [an earlier fix](simulated-placement-faults.md) had stopped taking it for a fault.

**How it showed.** A lost `DELETE` came back with `accept_data_loss` or `restore_shard`, and a later index or conversion then failed on that row.
All co-located tables got `55000` on that shard until the index or table was dropped.

**Cause.** A shard has one schema version, and could not pass a failed step.

**Fix.** The leader logs a replacement. An index gets the placeholder that [lost metadata](shards-ahead-of-catalog.md) uses, which suspends its table until
`DROP INDEX`. A rebuild is cancelled, and its old rows stay in the file as `lost_t<OID>` until `TRUNCATE` or `DROP TABLE`. `restore_shard` still reports it, and now names the table.
The table itself cannot be served: its rows contradict the catalog, and only the operator can choose which to give up.

A prepared transaction's commit would fail on a renamed table, and fault both placements. So the step is replaced only once the shard has none.

**Cost.** The shard no longer shows as unavailable, and the table's error is only `no such table`; the worker's log has the cause. After an accepted loss, the simulator
therefore no longer notices such a step on another shard. Without one it still does.

**Tests.** `test_a_schema_step_that_fails_after_a_loss_is_no_fault` and `test_shard_restore_reports_a_schema_change_that_fails_on_its_rows`.
