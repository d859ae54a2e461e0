# Row locks, and the write set

**Problem.** One lock covered a distribution key, and one covered all plain tables. An open update of one plain table blocked an insert into another, a tenant's transactions ran one at a time,
and transfers that locked in id order deadlocked.

## The write set

Four mechanisms were wired into SQLite's row hook, with three definitions of a row's identity. They are now consumers of `storage::WriteSet`, which streams: a mass write does not fit in memory.
Two others looked alike and stay, because they do not observe changes. `row_key` predicts which rows a *read* will touch. `LockedRowTracker` compares conditions with a cursor's spooled result, which has no row identities.

## Decisions

| question | chosen | rejected, by reasoning |
|---|---|---|
| When are locks known? | After the execution, which a conflict undoes. | From the plan: cascades, upserts and conditions make that a guess. |
| What is locked? | Values of unique keys, hashed by equality, and row ids. A foreign key locks the value that it references. | Row identities alone miss two inserts of one unique value, which are invisible to each other. |
| How does a leader know the constraints? | Each write carries opaque rules, which it parses only beside a transaction. | In the shard's schema: that changes a disk format, and needs a migration of every shard. |
| Constraints under validation | Their tables keep key locks. | Rules for each kind of staged object. |
| The value of a failed insert, which never reaches the hook | The existing `kintsugi_note_key` call of the `BEFORE` trigger; without one, a wait for all removals under the key. | Repeating it as `INSERT OR REPLACE`, which does not cover `DO UPDATE` or cascades. |
| Writes under a snapshot | The leader refuses if the keys have a later write, and the statement restarts. | Locking the keys first, as before: two transactions that hold row locks in one tenant would deadlock at their first statement without a key. That remains the fallback after 8 restarts. |

SQLite's hook reports NULL for a column that was added after the row's last write, whatever its default. A parent's referenced value would then go unlocked. SQLite 3.40 returns one shared object
for such a column, so its address tells it from a stored NULL; a case of `test_row_lock_schedules.py` depends on that.

## Tests

- `tests/unit/sql/commutation_test.cc` replays random pairs of admitted transactions in both orders. It fails without the locks of changed rows, of new unique values, or of referenced rows.
- `tests/cluster/test_row_lock_schedules.py` compares interleaved statements with PostgreSQL. Its first run found one difference, which stays and is documented: a `DELETE` fails at once where PostgreSQL first waits for a locked referencing row.
- The simulator's `ConstraintRaceWorkload` does the same races under faults and two-phase commit. Within 50 seeds, `simulator mutate` caught the removal of `lock_new_unique_values`,
  `lock_referenced_rows`, `lock_selected_rows` and `write_needs_snapshot_rows`. `writes_wait_for_decided`, `prepared_row_locks_restored` and `pending_constraints_lock_keys` need scripts of their own, in `isolation_scenarios.cc`.

## Measurements

One coordinator and two workers, on a shared 32-core machine at a load average of 80 to 100. Three alternating runs of each version. The transaction updates, reads and updates one of 100,000 rows, with 2 ms
after each statement, under pgbench for 2 s. That load is closed-loop and uniform, and its answers were not checked.

| | 0.5.0 | row locks |
|---|---|---|
| one tenant, 1 client (transactions/s) | 87, 80, 80 | 87, 89, 81 |
| one tenant, 32 clients | 78, 96, 89 | 1,448, 1,474, 1,723 |
| a plain table, 1 client | 85, 87, 86 | 88, 91, 89 |
| a plain table, 32 clients | 94, 92, 79 | 1,597, 1,634, 1,774 |
| parcel mix at 8,000/s for 5 s (server CPU us per operation) | 137, 134, 130 | 126, 122, 134 |

The second binary also has the other changes since 0.5.0, and the noise exceeds the expected cost of sending the rules. The machine has no instruction counter.

## Idle holders, LOCK TABLE and SKIP LOCKED

| question | chosen | rejected, by reasoning |
|---|---|---|
| An idle holder of a key or shard | It keeps only locks on its tables, which each exclusive write now records. | Aborting it after 5 s, as before. Table locks from the start: other writers would make the leader undo and repeat a bulk load between its batches. |
| Two holders of rows that both need their key | After its first write, a transaction locks rows wherever it has keys, and compares the outcome with the snapshot's. A request for a key passes the holders of other tables. | |
| `LOCK TABLE` | A metadata lock, which each coordinator acknowledges once its conflicting statements have ended. | Table locks on the shards: one request for each shard, and reads have no transaction there to wait in. |
| `SKIP LOCKED ... LIMIT` over shards | Read each shard's first unlocked rows, merge, lock under the winners' keys, and restart after a lost race. | Locking up to the limit on each shard: one consumer would hide 32 jobs from the others. |

## Open

Concurrent consumers of a queue over several shards all race for its first row.

## The cost of transactions

`compare.py --parcels 100000 --seconds 4 --server-cores 0,1,2,3,4,5,6,7 peak transaction-shapes order-entry read-write isolation-levels`, on a quiet machine, with 36 closed-loop clients for 2 s each.
The change omits an evicted transaction's earlier writes and confirms its statements in parallel; the two were not measured apart, and other commits lie between.

| transactions/s | before (cd14bd54), two runs | after (f5b95422), one run | `replicated-postgres`, one run |
|---|---|---|---|
| insert and update | 7,472, 7,544 | 7,221 | 11,163 |
| 20 statements | 1,413, 1,432 | 1,810 | 2,773 |
| transfer between shards | 4,546, 4,629 | 4,556 | 9,855 |
| order entry | 1,911, 1,833 | 2,383 | 2,828 |
| 14 reads and 4 writes | | 653 | 2,191 |
| insert and update, `REPEATABLE READ` | | 5,198 | 10,673 |
| transfer, `SERIALIZABLE` | | 3,427 | 10,280 |
| one tenant with pauses, 1 and 33 clients | 168 and 3,978; 158 and 3,759 | 170 and 4,080 | 159 and 4,889 |
| parcel mix, operations/s | 79,780, 79,540, 67,225 | 69,467 | 40,786 |

Two earlier runs of the later commit and its peer were stopped after 120 s without output, where the third took 83 s. The cause is not known, and may be a stall. Their servers may have outlived them,
and slowed the last run of each commit. The third run of the earlier commit ended with an error of pgbench, whose text was lost.

At 539bb0d6, on a 32-core AMD EPYC that ran nothing else, but whose CPUs waited 141, 30 and 13 s for their host's in the three runs:
`compare.py --rounds 1 --parcels 100000 --seconds 9 --server-cores 0,1,2,3,4,5,6,7 transaction-shapes isolation-levels order-entry read-write kill-rack-with-scans`. Each workload's checks passed.

| | three runs |
|---|---|
| one tenant with pauses, 1 client (transactions/s) | 157, 134, 142 |
| the same, 33 clients | 3,668, 2,964, 3,358: 23, 22 and 24 times |
| transactional scans through a killed rack: offered operations/s | 20,572, 18,828, 18,706 |
| its disruption, in seconds of traffic; no request failed | 0.008, 0.0003, 0 |
| its time to restore (s) | 2.5, 2.3, 2.6 |

The peer printed nothing for 120 s in all three of its runs, because that machine had no PgBouncer and the script waited for it. That is now an immediate error.

## Fewer messages

A profile of each shape is flat: no function of the server has over 3.3%, and system calls take 36 to 44%. So the cost follows the messages. By the protocol, with two placements:

| shape | client messages | messages between nodes | serial round trips to workers | of those, with a sync |
|---|---|---|---|---|
| insert and update | 8 | 12 | 3 | 1 |
| transfer | 8 | 22, and 4 for `FORGET` | 6 | 3 |
| insert with a global index | 2 | 14, and 4 for `FORGET` | 4 | 3 |

PostgreSQL with a standby sends 2 between nodes for each. `FORGET` now leaves every 100 ms instead of every 10. In two alternating runs on a starved machine, `perf stat` counted 27.1 and 23.8 `sendto` calls for each transfer before, and 25.9 and 21.8 after.

The worst shape, 14 reads and 4 writes, spends about 60% of its CPU time on its four ranges, each of which opens a snapshot and reads all 24 shards. We guessed that listing a range's 100 keys would save private views
and waits for prepared writes. Written as `IN (SELECT generate_series(...))`, it doubled the CPU time (5.7 and 6.0 ms, against 12.6 and 13.4), so the planner does not try it.
Dropping the confirmation of a statement in a block would save a third of the messages, and was rejected: a deposed leader could then accept a duplicate of an acknowledged row, if only until the commit.

Skipping the check of the deciding shard, if that had answered within 2 ms, was written and withdrawn unmeasured: it lets a shard prepare for one that has just failed.
