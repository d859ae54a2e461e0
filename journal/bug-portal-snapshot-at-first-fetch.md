# W13: a protocol-level cursor read as of its first fetch

Found by a model that tested clients and access control independently.

**Symptom.** asyncpg opened a cursor on a queue, deleted the rows and then fetched none. PostgreSQL returns them all.

**Cause.** The query started at the first Execute. PostgreSQL takes the snapshot at Bind.

**Fix.** A snapshot cannot hide the transaction's own later writes, so the query runs into a spool, as `DECLARE` does. That happens before the
first message after Bind that is neither a Describe nor that portal's Execute or Close, so ordinary statements still stream. Errors in the
data wait for the fetch.

**Remains.** A query with side effects, such as `nextval` or `FOR UPDATE`, must not run unless it is executed, and still starts at its Execute.

**Cost.** A query that is bound in a transaction and never executed now runs.

**Test.** `test_portal_has_the_snapshot_of_its_bind` in `tests/cluster/test_portals.py`.

**A regression of the fix.** A model that tested it found that a `SET TimeZone` between Bind and Execute no longer affected the rows. The old snapshot and
the new settings cannot both be had, so that now gives `0A000`: see `test_portal_gives_no_rows_of_earlier_settings`.

**Expected to fail.** `test_portal_with_side_effects_has_the_snapshot_of_its_bind` in `tests/cluster/test_portals.py`.
