# Two transactions deadlock when both escalate to one key's lock (open)

**Found** by the author of [row locks](../row-locks.md), a model, from the design.

**Cause.** A write with a volatile condition, and some other statements of `docs/transactions.md`, still lock a whole distribution key or shard, in all
co-located tables. Two transactions that hold row locks in it, and then both run such a statement, wait for each other. One gets `40P01`. PostgreSQL
commits both, and 0.5.0 ran writers of one key in turn, since their first writes already took its lock.
Two first guesses did not deadlock: large inserts, and the same statements on two plain tables.

**Partly fixed.** Keyed statements lock rows after a transaction's first write. A statement that locks whole shards passes the holders of other tables, but only idle ones or on a shard where it has locks itself,
so different tables still deadlocked in one of two runs. One table always does.

Since 0.7.0, a statement that can neither name nor search for its keys also locks rows after its transaction's first write. It takes a snapshot, and a leader with later writes compares its outcome with the snapshot's.
Its size is unknown, so after two restarts it locks the shards. Its rows wait in a spool, because the last shard may still cause a restart.
We rejected a short attempt at the shard locks first: a shard with earlier writes cannot give such a lock back, so each transaction could keep one.

**Still open** for a statement that is known to find over 10,000 rows. Under row locks, each other writer of the shard would make the leader undo and repeat it, and a busy table would restart it every time.

**Tests.** `test_writes_of_different_rows_without_keys_do_not_deadlock`, of whose 12 cases 8 failed on 0.6.0. `test_mass_writes_of_different_rows_do_not_deadlock` is expected to fail.
