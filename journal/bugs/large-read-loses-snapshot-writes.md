# A read that needs over 8 MiB misses acknowledged writes of its snapshot

**Found by:** the simulator, as `rows differ from the model` in seed 2016752 at 91002ff, with a fault that refuses allocations.

**How it showed.** A `SELECT` lacked one shard's part of a transaction that had been acknowledged 120 ms before. The stored rows
were right. It takes no fault: reading a value of 9 MB in a snapshot that has to exclude a later write is enough.

**Cause.** Such a read uses a private connection, in whose open transaction it replays the log and its own writes. It first runs
with the budget of a short read. A refused allocation makes SQLite roll that transaction back, and the read then ran again
without a budget on the same connection, which now showed only the file's last commit. The leader's connection had a guard
against this, and the private one had none.

**Fix.** The view is built again after a rollback, and asserts that it has not lost its transaction. Other users of a private
connection end at their first error.

**Wrong guesses.** `random()` in the transaction's `DELETE`, and a handover during the read.

**Test.** `test_a_read_of_a_large_value_sees_the_logged_writes_of_its_snapshot`.
