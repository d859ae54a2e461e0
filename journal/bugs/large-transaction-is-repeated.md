# L6: A large open transaction is repeated for each further statement

A model found it, as a tester.

**Symptom.** After an `UPDATE` of 500,000 rows, each point update of that transaction took as long as the mass update, if another client wrote the shard in between. That client waited as long.
Each `ROLLBACK TO` did the same without any other client. A transaction of small writes took quadratic time, until its 5,001st write locked the shard against everybody else.

**Cause.** A shard has one SQLite connection, and one transaction's writes at a time are in it. Another request undid them, and the next statement repeated them all.

| option | verdict |
|---|---|
| Let the transaction keep the connection for as long as a repetition takes | Linear, but the others then wait for seconds between an idle client's statements. Rejected on paper. |
| Repeat only the writes of the rows that a statement needs | Needs an index of every changed row, and a scan needs them all anyway. Rejected on paper. |
| Run a statement without the writes if their locks do not overlap | Already done for up to 64 writes. Now for all, which covers most batches of inserts. |
| A private connection that applies the others' log entries over the writes | Chosen for the rest. The locks already make both orders equal, and each replay checks its digest. |

**Fix.** The last two: see `TransactionView` and [the leader's description](../../src/shard/README.md#what-the-connection-holds). The time slices and the escalation after 5,000 writes are gone.
A view keeps its last 8 to 16 short writes under a savepoint, so a lock conflict or a short `ROLLBACK TO` undoes only those. It expires once others' entries have cost a few times as much as building it again.
The first version missed reads of several shards: a write of another client after their snapshot still made them repeat everything. The view now catches up only to that snapshot.

`bench/scale/long_transactions.py`, on a shared machine with a load average of about 65 on 32 cores. The other client writes in a closed loop.

| seconds, one run | size 1,000 | 4,000 | 16,000 |
|---|---|---|---|
| a mass update of 125 rows per unit, and 40 point updates: before | 2.8 | 15.3 | |
| after | 0.7 | 2.7 | 10.4 |
| the same with 40 rollbacks to a savepoint: before | 7.2 | 25.8 | |
| after | 0.7 | 2.8 | 12.1 |
| single-row inserts: before | 0.4 | 1.9 | |
| after | 0.4 | 1.8 | 8.2 |
| updates of 50 rows: before | 0.4 | 1.7 | |
| after | 0.9 | 2.8 | 10.9 |

| three alternating runs at size 4,000; load average 60 to 100 | before | after |
|---|---|---|
| mass update, seconds | 7.8, 12.9, 10.9 | 2.6, 1.8, 2.6 |
| rollbacks, seconds | 24.7, 22.4, 23.9 | 2.5, 2.3, 2.6 |
| inserts, seconds | 1.5, 1.6, 1.5 | 1.3, 0.9, 1.0 |
| updates, seconds | 1.3, 1.7, 1.9 | 2.0, 1.8, 1.7 |
| the other client's writes beside those updates | 64, 74, 80 | 705, 567, 470 |
| a worker's peak memory for the mass update, MB | 74, 74, 78 | 82, 78, 82 |

**Cost.** A large transaction that meets other writers runs three times on its leader: at first, on its view and at its commit. A statement on a view takes a thread hand-off,
and small statements share the shard evenly with the other client, which the time slices starved. So they can take longer than before.
Each view also replays the others' commits. With 32 `pgbench` clients on one shard, whose transactions each update 10 rows 100 times, a statement took the workers 239 to 288 us instead of 149 to 178,
at about the same rate (3,200 to 4,500 a second, against 3,800 to 4,600). With 100 different rows, one run gave 14,300 a second against 5,000; but if the key is an expression, whose rows the coordinator
cannot list, two runs gave 3,100 and 3,300 against 4,700 and 3,300.

**Two regressions,** which a tester found within ten minutes. The number of views had no bound, so 200 transactions of 70 rows aborted a worker under `RLIMIT_DATA`, with 160 threads.
And each view kept its own copy of a 30 MB load of another table, so 20 of them filled the leader's disk. Now a worker has at most eight views, one is built again instead of copying
many pages, and its replay stops where temporary files do. Both of the tester's scripts pass. The figures for 32 clients above precede that limit.

**Idle holders.** Eight idle transactions kept all views, so a ninth repeated its writes for each statement. A view that has been unused for 1 s, and for twice the time that it took to build, now goes to another
transaction that needs one (`ViewSlots`). Its owner pays for one more repetition when it returns. `IdleTransactionsGiveUpTheirViews` shows it.

**What remains.** All writes run again while eight other views of the worker are in active use, and after a schema change, a cancelled statement, or a `ROLLBACK TO` beyond the savepoint. So they do for a statement that needs an older
state than the view has: a `REPEATABLE READ` scan of rows that others have changed, between writes, or a write without a key whose keys others have changed since its snapshot.

**An attempt at the first case** raised the limit to 64 views. Twenty-four transactions had each updated 30,000 rows of 200 bytes on one shard, and ran 20 point updates each, all at once. Three runs, on a loaded machine:

| views | seconds | the leader's peak memory (MiB) and its threads, in one run |
|---|---|---|
| 8 | 28.6, 29.5, 30.2 | 495, 42 |
| 64 | 1.6, 1.4, 1.6 | 492, 57 |

It was not kept. It only moves the limit, and a view's threads, descriptors and up to 64 MiB of copied pages are charged to no budget, which caused both regressions above. The limit can go once they are.

**Tests.** `EightActiveTransactionsDoNotMakeANinthRepeatItsWrites` is expected to fail. `tests/simulator/long_transaction_test.cc` counts SQLite's instructions, and compares random transactions with a model. The scenario `interleave_long_transaction` covers `view_applies_entries`.
