# W34: a function with side effects ran for rows that the query never reads

**Found.** By a model that tested transactions, and one that tested the operator's tools, independently. `SELECT n FROM
(SELECT n, pg_try_advisory_lock(n) AS is_locked FROM jobs) j WHERE is_locked LIMIT 1` took every lock. `SELECT * FROM
kintsugi.drain_worker(...) WHERE false` drained the worker.

**Cause.** Such a call is a step, which runs for all its input rows before the operators above it. PostgreSQL makes a
call when a row is pulled.

**Fix.** A pass (`planner/routine_calls.cc`) limits the step's input. Conditions on the other columns move below the
call, unless it is in a `WITH` query. Conditions without columns, `LIMIT 0` and, for a subquery of a select list, the
existence of a row guard it. An outer `LIMIT` or `EXISTS` moves below it, or stops the step after that many true results
if the query keeps the rows for which the call was true. `EXISTS` drops the calls of its own select list. Where a
`LIMIT` reads only a part through a join, a later branch of `UNION ALL` or another condition, the statement is refused
with `0A000`.

A `WITH` query with several references gets the union of what they read: the largest limit, under any of their guards. W34's `NOWAIT` case has another cause.

A cursor or portal made all its calls at once. It now [defers them](portal-snapshot-at-first-fetch.md), and if the operators above them map one row to at most one,
it makes them for as many input rows as a fetch still needs. Below a sort or an ungrouped aggregate PostgreSQL makes them all too. In any other position a partial fetch is refused,
after the calls, because only then is it known that rows remain.

**Failed attempt.** The guard of a select list's subquery also applied to `UPDATE ... SET` and `FOR UPDATE`. It read and locked
the rows before the call, so an `UPDATE` of a reference table was refused, and by reading an advisory lock came after the row
locks. The guard was then dropped for these statements, and they made the call even if no row matched. It is now back, with two changes.
A reference table's guard scans a copy of the table's scan, or is refused if that has a join, a subquery or a volatile condition. And
`pg_advisory_xact_lock` had no guard there, so that it preceded the row locks.

**Cost.** None for statements without such a call.

**Test.** The script "a function with side effects runs only for the rows that are read" of
`tests/cluster/sql_corpus/evaluation_rules.sql`, which `test_evaluation_rules.py` runs, and "a function with side effects in a subquery of a
write or in a shared WITH query runs only if it is read".

Cursors have the script "a cursor reads its tables when it is declared, and makes its calls when it is fetched", and
`test_portal_takes_only_the_locks_of_the_fetched_rows` in `tests/cluster/test_portals.py`.

**`nextval`** was at first left out, as it seemed to cause only a gap. But `SELECT * FROM (SELECT id, nextval('s') FROM t) x WHERE id = 5` also returned another value than PostgreSQL.
The pass and the cursors now treat it like a routine, with the same refusals. Calls of a write in `WITH` are exempt, since they always run. The `OFFSET` above a sorted select list counted as a sort, so
a partial fetch through it was not refused, for routines either.

**`pg_advisory_xact_lock`** in a subquery of `SET` or of `FOR UPDATE` is now refused, since a needless lock blocks other sessions. We first gave it the reference table's kind of guard, a scan without locks.
The steps were then in the right order, but a statement with a read takes its row locks before its snapshot. A test showed it holding them while it waited, which can deadlock where PostgreSQL does not.

The scripts "nextval draws values only for the rows that are read" and "a statement that changes or locks no row awaits no advisory lock" test these.

A tester, also a model, then found that an outer condition passed the `LIMIT` or window of the call's own query, which PostgreSQL does not allow. For `nextval` that was a regression. The binder now marks
which columns a condition may read to move below a call.
