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
- The simulator's `ConstraintRaceWorkload` does the same races under faults and two-phase commit.

## Open

The filter of later writes has 64 bits and knows keys, not rows. In a busy tenant, a write that needs a snapshot therefore still ends up locking its keys. Returning row identities from the key search would end that,
and would give `SKIP LOCKED` and an exact `LIMIT` over several shards. Large writes still lock whole shards instead of their table, because other writers would make the leader undo and repeat them.
