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
  `lock_referenced_rows`, `lock_selected_rows` and `write_needs_snapshot_rows`. The removal of `writes_wait_for_decided`, `prepared_row_locks_restored` and `pending_constraints_lock_keys` was not tried.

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

## Open

The filter of later writes has 64 bits and knows keys, not rows. In a busy tenant, a write that needs a snapshot therefore still ends up locking its keys. Returning row identities from the key search would end that,
and would give `SKIP LOCKED` and an exact `LIMIT` over several shards. Two transactions that hold row locks in one key deadlock if both then need that key's lock, where 0.5 ran them in turn. Large writes still lock whole shards instead of their table, because other writers would make the leader undo and repeat them.
