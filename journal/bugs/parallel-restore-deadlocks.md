# A parallel restore of `INSERT` statements deadlocks

**Found by** a model that tested the operator's tools independently.

**Symptom.** `pg_restore --jobs=4` of a dump with `--rows-per-insert` or `--inserts` fails with `40P01` on co-located tables, in 7 or 8 of 8 runs. One job, or a
dump with `COPY`, loads.

**Cause.** A parallel restore loads each table with `BEGIN; TRUNCATE; INSERT; ...; COMMIT`, and a key lock covers all co-located tables.
Without a cycle, a load that waited for another's keys for `request_timeout_ms` would have failed too.

**Fix.** A transaction that starts by truncating a table that was never written, and then writes it, first takes a metadata lock on the co-location group.
It holds no table or row lock yet, and the primary's deadlock detector sees the wait. The lock protects no data, so a holder that is idle for 5 s
passes it on and continues.

**Cost.** Such loads of one group run one at a time, and take one more metadata commit. `COPY` takes no such lock.

**Rejected without building.** Key locks of the table's own: reads and snapshots use the same hashes, and loads that share a shard repeat each other's
evicted writes. Putting the lock among the schema locks: an idle holder would be aborted, even if its keys differ.

**Test.** `tests/cluster/test_parallel_restore.py`.

**A further cost.** A model that tested the fix showed that two such loads which also take one advisory lock can now deadlock. That is detected, and one gets `40P01`.
