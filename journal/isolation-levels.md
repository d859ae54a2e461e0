# REPEATABLE READ writes, and SERIALIZABLE

**Problem.** Both were refused with `0A000`, so an application that sets either level could not run. A leader has only the latest rows in its writable connection, and no row versions.

## Decisions

All rejections are by reasoning.

| question | chosen | rejected |
|---|---|---|
| Which rows does a write see? | The latest. If a later commit conflicts with the locks of its scans, the leader also runs it on a private view of the snapshot, and requires the same changes and result. | Running it only on the view and copying its rows: constraints and cascades need the latest rows. Failing at every later write of a scanned table: a tenant's disjoint writers would abort each other. |
| Has a row changed since the snapshot? | Each worker keeps the lock tags of its commits, with timestamps, while a snapshot that may write is open. | The 64-bit key filter, which knows no rows. A version in each row, which changes the disk format and misses deletions. |
| When does `SERIALIZABLE` lock its reads? | At `PREPARE` and `COMMIT`, after it has validated them. The coordinator keeps the read set, so a failover loses no lock, and reads block nobody. | Locks at each read: readers would block writers for a client's think time, and deadlock on upgrades. PostgreSQL's search for two successive read-write conflicts needs each transaction's edges in one place. |
| What does a read cover? | The listed values of one unique key, else the table's rows under the listed distribution keys, else the table's rows in the shard. The coordinator derives that from the plan. | Index ranges, which SQLite does not report. |
| Reference tables | The coordinator compares their versions, and the `COMMIT` fails and is sent again if its timestamp would pass that metadata index. | A metadata lock, which costs a Raft entry for each transaction. |

The serial order is that of the commit timestamps, with a transaction that does not write at its snapshot. So such a transaction is never validated. The price is that a writer fails whenever something that it has read has changed,
where PostgreSQL could often order it before the other transaction.

A commit waits for prepared readers of its rows. Among serializable ones only the older waits, so those waits form no cycle.

## Tests

- `tests/cluster/test_isolation_levels.py` compares random `REPEATABLE READ` schedules with PostgreSQL step by step. It replays the committed transactions of random `SERIALIZABLE` schedules on PostgreSQL in the serial order, and requires every result.
- The simulator's `IsolationWorkload` searches its history for a dependency cycle that its level forbids.

Within 12 seeds of `delay_validated_commits`, the simulator caught the removal of the eight rules that `docs/simulator.md` lists for it. It did not catch that of `reads_conflict_with_prepared_writes`,
`validate_reference_reads` or `inherited_writes_conflict` in as many, and `lock_found_duplicates` was not tried. A process test covers the second and the last.
Each of those three needs one order of events that random load does not reach, so each now has a script in `isolation_scenarios.cc`, as does `prepared_row_locks_restored`. `simulator mutate` caught all four with one of its first three seeds.

The comparisons with PostgreSQL found two bugs before the first commit:

- A large write got no table locks, so a serializable reader missed it. The leader tested the statement's text after it had moved that into the log entry.
- A write got `40001` now and then. Its private view was read-only whenever the file's last commit equalled the snapshot.
