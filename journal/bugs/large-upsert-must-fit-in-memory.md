# A large upsert must fit in a statement's memory (open)

**Found by:** the project's own list of limits.

**How it shows.** `53200` if the rows for one shard exceed half of `max_statement_memory_bytes`. Nothing is written. It affects `ON CONFLICT DO UPDATE`, and
`INSERT` into a table that references itself. It also affected `COPY` into such a table, so that its dump did not load.

**Cause.** Those rows are sent [in one piece](worker-memory-exceeds-limits.md): a later row may satisfy a foreign key, and `DO UPDATE` must refuse
to change a row twice.

**Fix for `COPY`.** Above 1 MiB it is sent in batches. Each returns its violations as deferred checks, which the coordinator runs after the last one. It holds only
their keys, and those of all deferred checks now count as a statement's memory. Tests: `tests/cluster/test_self_referencing_copy.py`.

**What remains.** The same split would be wrong for an upsert: a key that repeats in two batches would be updated twice, where PostgreSQL gives `21000`.
The shard would have to keep the written keys between batches, and through an eviction and a replay. That was not built, nor was the split of `INSERT`, which may have `RETURNING` and other writes.

**Two related fixes.** Such an `INSERT` of 40 MB with `nextval` grew a coordinator by 186 MiB before a limit of 32 MiB refused it. We first blamed the buffers of
its intermediate results, and shrinking them gave 160 MiB. The cause was that an input for the plain shard was loaded and sent whole, and refused only by the worker. It is
now checked before it is loaded: 30 MiB. Also, a coordinator charged an unsplit input for one shard five times its size, so an upsert of 10 MB failed under a node limit of 64 MiB.

**Tests.** `test_a_large_upsert_is_sent_in_batches` is expected to fail. `test_an_unsplit_insert_with_nextval_stays_near_its_limit` and
`test_an_unsplit_write_is_charged_once` show the fixes.
