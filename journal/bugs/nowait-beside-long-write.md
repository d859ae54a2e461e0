# W55: `NOWAIT` fails on an unlocked row beside a write of over a second (open)

This is what remains of [W55](false-row-lock-conflicts.md), which a model found.

**Symptom.** A write runs for over a second on a plain table, or in one distribution key. `FOR UPDATE NOWAIT` of another row there gets `55P03`.

**Cause.** A statement's row locks are known only after its execution, and the running write has the shard's one connection. The leader can only wait, which `NOWAIT` forbids if the row is locked, or guess.

**Test.** `test_nowait_succeeds_beside_a_long_write_of_another_row`, which is expected to fail.
