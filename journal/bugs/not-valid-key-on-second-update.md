# A `NOT VALID` foreign key is not checked on a row's second update (open)

**Found by** a tester, a model, by reading.

**Symptom.** A row violates a `NOT VALID` foreign key. A transaction updates another of its columns twice, and both updates succeed. PostgreSQL fails the second with `23503`.

**Cause.** PostgreSQL checks an unchanged key again if the row's old version is the transaction's own, because that version's check may never run. Our trigger checks only changed keys, and does not know who wrote a row. No new violation can be stored this way.

**Not tried.** A fix needs each transaction's set of written rows on the shard, for every table with such a key.

**Test.** `test_a_second_update_checks_a_not_valid_foreign_key`, which is expected to fail.
