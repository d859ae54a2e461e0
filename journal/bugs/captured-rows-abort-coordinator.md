# The rows for an `AFTER` trigger aborted a coordinator

**Found by** a tester, a model.

**Symptom.** An `INSERT` of 24,000 rows of 20 kB into a table with an `AFTER` row trigger aborted a coordinator that had an `RLIMIT_DATA` of 1.5 GiB. Without that limit it reached 1,374 MiB, at a `max_node_memory_bytes` of 384 MiB.

**Cause.** The transaction noted that the shards' changed rows exceeded the statement's memory, but kept them and all later ones. It then concatenated them in a growing buffer, even for the failed statement, and charged that copy only afterwards.

**Fix.** Rows beyond the limit are dropped when they arrive, and the statement fails. A failed statement copies nothing. Otherwise the buffer is checked against the process's memory, allocated once, and each part is freed as it is appended.

**Test.** `test_the_rows_for_an_after_trigger_are_dropped_beyond_the_limit`.
