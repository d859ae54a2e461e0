# A `NOT VALID` foreign key was not checked on a row's second update

**Found by** a tester, a model, by reading.

**Symptom.** A row violates a `NOT VALID` foreign key. A transaction updated another of its columns twice, and both updates succeeded. PostgreSQL fails the second with `23503`.

**Cause.** PostgreSQL checks an unchanged key again if the row's old version is the transaction's own, because that version's check may never run. Our trigger checks only changed keys, and does not know who wrote a row. No new violation could be stored this way.

**Fix.** Only violating rows matter, so the set of all written rows is not needed. In a transaction block, the shard looks up the parent of each updated row, and reports the hashes of those without one.
The coordinator keeps them with its savepoints, and sends them with later updates. The shard queues the key's ordinary check for such a row, so deferral and the error are the usual ones. A worker of an earlier version ignores the new field.

**Cost.** An update of 100,000 rows of such a table in a block took 483 to 560 ms instead of 411 to 434 ms (medians of three alternating runs, on a busy machine). Other tables pay nothing.

**Limits.** A transaction remembers 4,096 violating rows for each key, so a request grows by at most 32 KiB. Rows that it wrote before it added the key are not known.

**Test.** `test_not_valid_keys.py`.
