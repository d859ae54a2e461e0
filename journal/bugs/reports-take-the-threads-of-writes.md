# L4: 150 reports block all writes of a shard

A model found it, as a tester.

**Symptom.** Beside 150 long aggregates, an `UPDATE` of 9,000 rows never started. It kept its shard's connection, so a one-row `INSERT` timed out too.

**Cause.** All unbounded work of a node shared one `LongJobPool`, which has 128 threads for preempted jobs. Reports took them all. Below that limit a write still got
only one time slice in each round of all reports, and kept its shard for that much longer. The same held for a follower's replay of a mass write, a repair's catch-up, a long
`COMMIT_PREPARED`, migrations and index builds, and on coordinators for compiling, converting parameters and reference writes.

**Fix.** `io/long_job_group.h` lists every kind of long job, and what it may wait for.

- Work that writes wait for has a second pool. That includes the reads of a writing statement, such as the search for its keys, which carry `written_table_id`.
- A job that holds a shard's connection, and a node's own work, gets a thread beyond the limit. The numbers of shards and of kinds bound those.
- Catch-up, page recovery, split imports and long commits no longer queue behind the followers' replay, with which they shared one group.
- A shard's limit of 256 long reads no longer keeps out the reads of a write.

A priority within one pool was rejected on paper: a paced report sleeps in its running slot, and parsing never yields it.

**Cost.** A node can run twice `long_statement_thread_count` jobs at the low priority, when it has both long reads and long writes. The 137th report still waits until another ends.

**Tests.** `test_many_reports.py`, and `LongJobPoolTest`.
