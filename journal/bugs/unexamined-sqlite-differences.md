# W38: SQLite's unexamined differences hid two faults

**Found.** Models that tested SQL and the system's assumptions left four leads unexamined. The model that fixed the
compiler examined them.

| lead | result |
|---|---|
| Window frames on which PostgreSQL raised an error | In 1,390 frames over extreme keys, 72 differed because PostgreSQL's own `timestamp` arithmetic overflows (`22008`), where we return rows. Four more had wrong rows: the second fault below. |
| Upstream's tests on Debian's library, with our optimizations | 382 files of 8e7abfd06f gave 274 differing results and 329 errors. Those with `RIGHT`, `FULL`, `NATURAL` or `USING` joins, pragmas or JSON were filtered out, and about 160 of the other 191 results were read, with the errors that name corruption. One reaches our SQL: the first fault below. The rest need affinities, collations, views, triggers or `DISTINCT` as we never generate them, come from the driver, or have a [defence](../sqlite-planner.md). Three files did not finish. |
| The stale overflow cache after an upsert (c494fdb580) | 288 upserts of repeated 9,000-byte keys and values gave PostgreSQL's outcomes. The fault needs a second update of a row that the statement inserted, which is refused with `21000`. |
| The crash in upstream's `test/misc*.sql` | Eight cases crash the library. All use FTS, R-tree or an edited schema table. |

**Sorting by an added column marked healthy placements faulty.** Take a table of only its primary key, such as `members
(team_id, user_id)`, and add a column. `WHERE team_id = 1 AND user_id IN (1, 2) ORDER BY rank`, or `min(rank)`, then
failed with `XX001`, and the placement was quarantined. SQLite takes that column for a further key of the search, and
calls the old, shorter records corrupt (upstream's 8351ef7256). The generator now hides such a column from the index if
the statement may search a primary key with a list (`generator/added_columns.h`). The catalog does not say which columns
were added, so this applies to the first column after any leading key, and to a subquery's columns. Cost: such a
statement cannot take its order from an index on that column.

A tester, a model, met that cost in a queue: `id IN (SELECT ... ORDER BY priority, id LIMIT 1 FOR UPDATE SKIP LOCKED)` took 56 ms for 100,000 jobs, against 0.7 ms with `id = (...)`.
SQLite moves no condition below a `LIMIT`, so only the lists below it count now. `test_outer_list_does_not_keep_an_index_from_ordering_a_limited_subquery` in `test_explain.py` shows it.

**A descending `RANGE` frame that ends with `PRECEDING` included the current row at the smallest `bigint`.** SQLite's
subtraction rounds to that value. The other frames with this fault were already refused with `0A000` for that one value,
and now this one is too.

**Tests.** The scripts "sorting by a column that was added to a table of only key columns" and "large frame offsets take
no time" of `tests/cluster/sql_corpus/evaluation_rules.sql`.
