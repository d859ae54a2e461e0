# Two transactions deadlock when both escalate to one key's lock (open)

**Found** by the author of [row locks](../row-locks.md), a model, from the design.

**Cause.** A write with a volatile condition, and some other statements of `docs/transactions.md`, still lock a whole distribution key or shard, in all
co-located tables. Two transactions that hold row locks in it, and then both run such a statement, wait for each other. One gets `40P01`. PostgreSQL
commits both, and 0.5.0 ran writers of one key in turn, since their first writes already took its lock.
Two first guesses did not deadlock: large inserts, and the same statements on two plain tables.

**Fix, not tried.** Escalate to the statement's own table, and let the key search return row identities, so that fewer statements need a key.

**Test.** `test_volatile_writes_of_different_tables_do_not_deadlock` is expected to fail.
