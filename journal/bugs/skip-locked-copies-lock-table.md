# L5: each `SKIP LOCKED` copied the shard's lock table

**Found by** a tester, a model.

**Symptom.** Beside an open load of 600,000 rows, 60 queue consumers blocked their worker's event loop until all its shards failed over.

**Cause.** A statement may execute on a background thread, so each execution got a copy of all other transactions' locks.

**Fix.** The statement looks each row up in the table itself. A mutex guards the table's changes against such a thread. One shared copy was rejected, because the consumers' own locks would invalidate it for every statement.

**Cost.** An uncontended mutex for each lock that is taken or released. A statement in the background now sees locks that are taken or released while it runs, as in PostgreSQL.

**Test.** `SkipLockedIgnoresTheLocksOfOtherRows` in `tests/simulator/lock_overload_test.cc`. With the same probe in its copy, the earlier code visited 2,014 holders.
