# W55: `NOWAIT` fails on an unlocked row beside a write of over a second (open)

This is what remains of [W55](false-row-lock-conflicts.md), which a model found.

**Symptom.** A write runs for over a second on a plain table, or in one distribution key. `FOR UPDATE NOWAIT` of another row there gets `55P03`.

**Cause.** A statement's row locks are known only after its execution, and the running write has the shard's one connection. The leader can only wait, which `NOWAIT` forbids if the row is locked, or guess.

**Attempts.** Both were built and run, and each traded the error for another.

| attempt | result |
|---|---|
| `NOWAIT` never fails behind a running write. | It waited for the whole of a write of its own row. |
| A `NOWAIT` outside a block, whose locks end with it, moves to the queue of reads and runs on the file's last commit. | The test below passed. But it also returned the row that the running write was updating, so both cases of `test_lock_timeouts_end_a_wait_for_a_running_write` failed. |

A fix needs both sets of rows. The second attempt could collect those of `NOWAIT`. Those of the write are known only to its thread, and not at all while it evaluates its first new value, as in both tests.
In a block, the answer would also only postpone the wait: the transaction's next write, or its `COMMIT`, needs the shard's connection.

**Test.** `test_nowait_succeeds_beside_a_long_write_of_another_row`, which is expected to fail.

**Another form.** A tester, a model, got `55P03` on an unlocked row 22 times in 6 s while `create_distributed_table` moved 60,000 rows of another table into the co-location group. With 5,000 rows it passed. Its cause is not established, and it has no test.
