# L1: a reference write stops all traffic while a coordinator is silent

**Found by** a model that ran the main job on 400 workers.

**Symptom.** After the loss of a rack and the primary, the shards served again within 0.5 s, but almost no request ended until 3 s.

**Cause.** A reference write was applied at once. Each statement that read the table, or checked a foreign key to it, then waited until every
coordinator had the write or had lost its lease ([W14](reference-read-goes-backwards.md)). Those statements soon held every connection of a pool.

**Fix.** The write waits for the coordinators before it commits, and no statement waits for them afterwards: see [announcements](../reference-announcements.md).

**Cost.** A reference write takes one more Raft commit. It holds its table's `schema` lock while it waits for the slowest coordinator, so concurrent writers of one table no longer overlap that wait.
One that times out beside a silent coordinator is no longer applied. The log and the image have a new lock mode and a new field.

**Tests.** `test_only_a_reference_write_waits_for_a_silent_coordinator` in `tests/cluster/test_reference_visibility.py` fails without the fix.
`tests/simulator/silent_coordinator_test.cc` has a silent writer and a large write. The simulator catches the removal of each of the seven new rules, in `reference_scenarios.cc`.

Three scenarios had relied on a write that commits beside a silent coordinator. They now cut that coordinator off after the announcement, or hide a new table
instead of a row, and still catch their rules. `reference_reads_confirmed` is gone with its mechanism, and `new_tables_confirmed` guards what remains of it.
