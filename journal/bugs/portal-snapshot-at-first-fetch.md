# W13: a protocol-level cursor read as of its first fetch

Found by a model that tested clients and access control independently.

**Symptom.** asyncpg opened a cursor on a queue, deleted the rows and then fetched none. PostgreSQL returns them all.

**Cause.** The query started at the first Execute. PostgreSQL takes the snapshot at Bind.

**Fix.** A snapshot cannot hide the transaction's own later writes, so the query runs into a spool, as `DECLARE` does. That happens before the
first message after Bind that is neither a Describe nor that portal's Execute or Close, so ordinary statements still stream. Errors in the
data wait for the fetch.

**Queries with side effects** at first still started at their Execute. Their plan is now split at its first call of `nextval` or of a routine
(`sql/plan_split.cc`). The reads run at Bind or `DECLARE`, and the rest at each fetch, with the spooled rows as constants. A query that reads a table after such a
call cannot be split, and is refused. `FOR UPDATE` counts as a read, so it takes its locks at Bind.

**A cursor with `FOR UPDATE`** returned a row that its own transaction had changed since it was opened, which PostgreSQL skips. The spool holds
result values and no row identities. Refusing every fetch after a write of the table would break the usual loop, which fetches a row and
updates it. So `LockedRowTracker` records the equality conditions of those writes, and a fetch gives `0A000` only at a row that they do not exclude. A loop that writes by a range, a join or an upsert is now
refused, even if it changes only fetched rows. `tests/cluster/test_locking_cursors.py` has both kinds.

**Cost.** A query that is bound in a transaction and never executed now runs.

**Test.** `test_portal_has_the_snapshot_of_its_bind` and `test_portal_with_side_effects_has_the_snapshot_of_its_bind` in `tests/cluster/test_portals.py`.

**A regression of the fix.** A model that tested it found that a `SET TimeZone` between Bind and Execute no longer affected the rows. The old snapshot and
the new settings cannot both be had, so that now gives `0A000`: see `test_portal_gives_no_rows_of_earlier_settings`. The check now covers
`DECLARE` and later fetches too, and only the parameters that the query may use.

**More regressions,** which a model that tested clients independently found. A fetch after `DROP SEQUENCE` crashed the coordinator, because the deferred steps were taken to be
independent of the catalog (`test_fetch_fails_after_its_sequence_is_dropped`). A fetch drew values after `SET TRANSACTION READ ONLY`. Each fetch now checks both. A table that an SQL cursor reads also could be
altered, and now gives `55006`: see the script "a cursor obeys later changes of its transaction, and keeps its tables in use".
