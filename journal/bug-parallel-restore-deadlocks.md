# A parallel restore of `INSERT` statements deadlocks (open)

**Found by** a model that tested the operator's tools independently.

**Symptom.** `pg_restore --jobs=4` of a dump with `--rows-per-insert` or `--inserts` fails with `40P01` on co-located tables, in 7 or 8 of 8 runs. One job, or a
dump with `COPY`, loads.

**Cause,** by reading. A parallel restore loads each table in one transaction of several statements, and a key lock covers all co-located tables.

**Status.** No fix was built. The candidate is a lock on the co-location group, taken by a transaction that truncates and then writes a table that was never written.
Taking it after every `TRUNCATE` would make loads of different keys wait for each other, and abort an idle one.

**Expected to fail.** `test_colocated_tables_load_in_parallel` in `tests/cluster/test_parallel_restore.py`.
