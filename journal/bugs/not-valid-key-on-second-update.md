# A `NOT VALID` foreign key was not checked on a row's second update

**Found by** a tester, a model, by reading.

**Symptom.** A row violates a `NOT VALID` foreign key. A transaction updated another of its columns twice, and both updates succeeded. PostgreSQL fails the second with `23503`.

**Cause.** PostgreSQL checks an unchanged key again if the row's old version is the transaction's own, because that version's check may never run. Our trigger checks only changed keys, and does not know who wrote a row. No new violation could be stored this way.

**Fix.** Only violating rows matter, so the set of all written rows is not needed. In a transaction block, the shard looks up the parent of each updated row, and reports the hashes of those without one.
A later update queues the key's ordinary check for such a row, so deferral and the error are the usual ones. A worker of an earlier version ignores the new field.

**Cost.** An update of 100,000 rows of such a table in a block took 483 to 560 ms instead of 411 to 434 ms (medians of three alternating runs, on a busy machine). Other tables pay nothing.

## More than 4,096 rows

At first the coordinator kept the hashes and sent them with each later update, so it kept only 4,096 for each key.

| option | verdict |
|---|---|
| Send all of them | A backfill in batches would send a quadratic number of bytes, which count toward the transaction's size. Not tried. |
| Return each violating row's key, and check it from the coordinator | It needs a further step after each update, for shards and for reference tables. Not tried. |
| Keep them in the leader's transaction (`ViolatingRows`) | Chosen. They are listed by write, so a rollback to a savepoint drops its own. An open transaction does not survive a failover, and a repetition after an eviction checks nothing. |

Those of a reference table stay on the coordinator, which also runs its writes.

**Cost.** 32 bytes of the node's memory limit for each violating row that the transaction has updated; beyond that limit it fails with `53200`. Requests to shards carry no hashes any more.
Each later update of a reference table copies that table's hashes.

**Limit.** Rows that the transaction wrote before it added the key are not known. No fix was tried, and `test_open_statement_issues.py` has an expected failure.

**Test.** `test_not_valid_keys.py`.
