# W54: expressions ran where PostgreSQL never runs them

**Found.** A model that compared statements with PostgreSQL found the first four rows. The differential suite `skipping`, which a model wrote for this bug, found the others.

| how it showed | cause | fix |
|---|---|---|
| `100 / n` over `ORDER BY n DESC LIMIT 2` divided by zero. | The expression joined the subquery's select list, which SQLite evaluates before it sorts. | A sorted subquery is fenced below any computed value. |
| `$1 ~ '^[0-9]+$' AND key = $1::int` failed on a distributed table. | The routing key is evaluated first. | The key is NULL unless the one-time conditions above one of its occurrences hold. |
| A subquery of `DO UPDATE` called `setval` without a conflict. | Its step runs first. | `0A000` there, in a `WHEN` condition and under `FILTER`. In an aggregate, the step waits for the first row. |
| `NULLIF` of a volatile date and a timestamp evaluated the date twice. | It became a `CASE`. | The timestamp is converted instead. |
| `n <> 0 AND 1 / n > random()` as a value divided by zero. | The lazy form repeats its operands, so volatile ones did not get it. | A simple `CASE`, which evaluates each operand once. |
| A volatile or set-returning target ran for the rows beyond a sorted `LIMIT`. | Both preceded the sort. | The first follows the `LIMIT`. The second reads sorted rows. |
| A guard in the `ON` of an outer join did not protect a key. | SQLite searches the index first. | Each one-time value repeats the guard. |
| An unread subquery raised `54000`, and would raise a domain's `23514`. | Those errors were not deferred. | They are. |

Rejected for routing keys: to route a failed key to any shard. One step evaluates several keys, so that would lose the rows of the valid ones, and a shard without rows would hide the error.

**Cost.** A set-returning call under a sorted `LIMIT` sorts all input rows unless an index has their order. Not measured. Plans whose key is a constant or a parameter are unchanged.

**Tests.** `tests/cluster/sql_corpus/skipped_rows.sql`, and `tests/differential/skipped_row_workload.py`.

## Several shards

Each shard evaluated a set-returning call for its own first rows, so the call could fail on a row that the coordinator's `LIMIT` would drop. A volatile target with a subquery stayed below the sort, beside its row.

| option | verdict |
|---|---|
| Limit the input rows of each shard | A row may yield no results, so no bound is safe. |
| Always sort on the coordinator | Exact, but it moves the whole table for `SELECT jsonb_array_elements(items) FROM orders ORDER BY id LIMIT 20`. |
| Do that only after the fast plan has failed | Chosen. The compiler builds both plans. If the exact one moves no more rows, as on one shard, it is the only one. |

**Cost.** Such a statement is compiled twice, and one that fails runs twice. On 200,000 rows the fast plan took 16 to 18 ms before and 15 to 18 ms after, and a run with the fallback 60 to 78 ms.
A volatile value beside a call with side effects, or under `FOR UPDATE`, gets the same fallback. A set-returning call over a sorted subquery failed likewise under an outer `LIMIT`, so that subquery is now fenced.
Under `WITH TIES`, the fallback evaluates the calls twice: first to find the last rank that it needs. So it is not used if their arguments are volatile.

## After side effects

The fallback cannot run once a function was called or a reference table was written, so `... WHERE k > (SELECT f(0)) ORDER BY n DESC LIMIT 2` still failed on a row beyond its `LIMIT`. So did a write that contains the `LIMIT` itself.
The compiler now uses the exact plan from the start if a step that limits rows follows such a step, or writes. If the calls only follow the `LIMIT`, as in a select list, the fast plan stays.

The same comparison with PostgreSQL found that a function which *itself* failed in the fast plan was called again by the fallback, so its `nextval` advanced twice. Its error now stands.
And if a sort key called a function, all other calls of the select list preceded the sort too, so `SELECT nextval('s') ... ORDER BY f(n) LIMIT 2` drew a value for every row. Now only the keys' calls precede it.

**Cost.** Such a statement with a set-returning target moves all its rows to the coordinator, as the fallback does.

**Limit.** The first error stands if the exact plan would be refused, or if rows were already sent. The calls of a select list stay with those of its sort keys if it has a subquery or `set_config`.
So do functions other than `nextval` in a query without a `LIMIT`, which thus run in the order of the input: moving them made a cursor refuse to fetch a part of the rows.
`SELECT nextval('s'), currval('s') ... ORDER BY 1` gives each row its own value twice, whereas PostgreSQL calls `currval` after the sort.

**Still open.** A reviewer, a model, compared 5,567 random queries with PostgreSQL: 487 had become right, and 6 seemed to have become wrong. They call a `STABLE` or `IMMUTABLE` PL/pgSQL function that is inlined, and so precedes the sort like any expression.
PostgreSQL postpones it because of its cost of 100. We examined one: its plan had not changed, and the earlier version failed on it in another run. The outcome depends on the order in which the shards' rows arrive.
No fix was tried. `test_inlined_function_is_not_evaluated_beyond_a_sorted_limit` is expected to fail.

## Open: a loop's query

A model that tested the clients left a `FOR ... IN query` loop at its second row, and got `22012` from the 60th. PostgreSQL fetches only a few rows ahead. `Interpreter::RunQueryLoop` runs the whole query first.
No fix was tried: the query would have to stay open while the loop's statements write. `test_loop_does_not_evaluate_rows_far_beyond_its_exit` is expected to fail.
