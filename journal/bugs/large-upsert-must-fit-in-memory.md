# A large upsert must fit in a statement's memory

**Found by:** the project's own list of limits.

**How it shows.** `53200` if the rows for one shard exceed half of `max_statement_memory_bytes`. Nothing is written. It affects `ON CONFLICT DO UPDATE`, and
`INSERT` into a table that references itself. It also affected `COPY` into such a table, so that its dump did not load.

**Cause.** Those rows are sent [in one piece](worker-memory-exceeds-limits.md): a later row may satisfy a foreign key, and `DO UPDATE` must refuse
to change a row twice.

**Fix for `COPY`.** Above 1 MiB it is sent in batches. Each returns its violations as deferred checks, which the coordinator runs after the last one. It holds only
their keys, and those of all deferred checks now count as a statement's memory. Tests: `tests/cluster/test_self_referencing_copy.py`.

**Fix for `INSERT` and upserts.** They use the same batches once a shard's rows exceed 16 MiB, or an eighth of a statement's memory. So does an ordinary `INSERT` into a plain table, which was sent whole too.
A key that repeats in two batches must give `21000`, so the shard's transaction keeps a 128-bit hash of each written row's identity (`UpsertedRows`). A repetition after an eviction needs no such check, since the first execution has passed it.

**Rejected.** Sorting the rows so that equal keys share a batch: it would change their order, and `SET` may change a key.

**Cost.** Such a statement needs a transaction even on one shard, and 24 bytes for each row. During a rolling upgrade it gets `54000` from a worker of 0.7.0, which would miss the repeated key.

**Subqueries.** One in `ON CONFLICT` or `RETURNING` that reads no table and is not volatile, such as the merge of two arrays, gives the same result in any batch, so it no longer prevents them.

**Limits.** A subquery that reads a table must not see the earlier batches or later commits, a referential action would run before the later ones, and a distributed `DO UPDATE ... WHERE ... RETURNING` counts its skipped rows in one execution.
Those statements are still sent in one piece.

**Two related fixes.** Such an `INSERT` of 40 MB with `nextval` grew a coordinator by 186 MiB before a limit of 32 MiB refused it. We first blamed the buffers of
its intermediate results, and shrinking them gave 160 MiB. The cause was that an input for the plain shard was loaded and sent whole, and refused only by the worker. It is
now checked before it is loaded: 30 MiB. Also, a coordinator charged an unsplit input for one shard five times its size, so an upsert of 10 MB failed under a node limit of 64 MiB.

**Tests.** `tests/cluster/test_batched_upserts.py`. `test_an_unsplit_insert_with_nextval_stays_near_its_limit` and
`test_an_unsplit_write_is_charged_once` show the related fixes.
