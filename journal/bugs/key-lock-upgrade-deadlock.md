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

Such locks now [stop at their tables](../table-scoped-locks.md), so different tables no longer deadlock. A statement that is known to find over 10,000 rows also locks rows after its transaction's first write,
and so does an `INSERT` of up to 128 rows for each shard. Beside other writers, the former runs twice to compare its outcomes, and up to twice more after restarts.

Two transactions that had written one table on a shard still deadlocked if each then changed over 10,000 of its keys there, because their row locks escalated to the table.
A statement whose escalated locks meet another transaction now runs again, with limits of 100,000 keys and 300,000 values. One callback of the event loop adds all those locks, which rules out no limit at all.
Two deletes on one shard, in two alternating runs on a loaded machine:

| rows of each | before | now | the slowest read of another table (ms), before and now |
|---|---|---|---|
| 30,000 | `40P01` | both commit, in 0.6 s at most | 9, 8; 35, 43 |
| 90,000 | `40P01` | both commit, in 2.0 s at most | 16, 9; 111, 112 |
| 150,000 | `40P01` | `40P01`, a second later | 11, 15; 12, 13 |

An insert of over 10,000 rows locked its table in whole shards. It now locks rows if its transaction has already written that table, but only under locks of rows or keys, and if each shard gets it in one request.
So a load that begins with a large insert runs as before. Each transaction that is affected could deadlock before. The cost, in six runs that insert one row and then load four shards, on a loaded machine:

| load, seconds | before | now |
|---|---|---|
| 20,000 rows | 0.07 to 0.13 | 0.09 to 0.16 |
| 20 times 20,000 | 0.56 to 0.70 | 0.88 to 1.26 |
| 200,000 | 0.21 to 0.47 | 0.33 to 0.45 |
| 3 times 200,000 | 0.53 to 1.04 | 0.72 to 1.12 |

**Still open** beyond those limits, or the worker's 500,000 locks, and if each inserts over 16 MiB, which travels in batches and locks whole shards.
The rest needs a lock set that the statement's thread builds and the lock table adopts as a whole.

**Tests.** `test_writes_of_different_rows_without_keys_do_not_deadlock`, of whose 12 cases 8 failed on 0.6.0, `test_mass_writes_of_different_rows_do_not_deadlock` and `test_mass_inserts_into_one_table_do_not_deadlock`. `test_inserts_of_several_batches_into_one_table_do_not_deadlock` is expected to fail.
