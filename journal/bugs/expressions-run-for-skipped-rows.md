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

The first error stands if the statement has already called a function with side effects, or if the exact plan would be refused.
