# Grouping sets, MERGE, and the CPU time of SQL features

Both statements had to reuse the existing operators, so that workers of the previous release can run their steps.

## Grouping sets

| option | verdict |
|---|---|
| `UNION ALL` of one aggregation for each set | It scans once for each set, and repeats volatile calls. |
| Join each row with the list of sets, and group by the set's index and by `CASE` of each key | Chosen. One scan, and shards aggregate their own rows. But its cost is rows times sets: a `CUBE` of three keys took 9.2 CPU s. |
| First aggregate by all keys, then join those groups with the list | Added: 1.1 s. Only if one set has all keys, since other lists could send a group for each row to the coordinator. Not with `DISTINCT`, `ORDER BY`, or a partial state that shards cannot divide again. An exact `avg` becomes a sum and a count. |

An empty set has a row even without input. A `FULL JOIN` would add it, but the generator evaluates each side of one twice; two left joins from a single row do not.
A statement template could have made `year + 2` equal to the key `year + 1` in a later instance, which is then NULL in other rows. So such literals are fixed.

## MERGE

| option | verdict |
|---|---|
| Run an `UPDATE`, a `DELETE` and an `INSERT` in turn | Each would see the earlier ones' rows, and evaluate the source again. |
| `INSERT ... ON CONFLICT` | It needs a unique index, and cannot delete. |
| One step joins, chooses the clause and locks; each clause writes that step's rows by identity | Chosen. Triggers, cascades and global indexes needed no change. The rows pass through the coordinator, and one row takes eight steps. |

Reference tables have no write by identity, and a statement-level trigger would fire for each clause. Both are refused.

## CPU time

`bench/compare/sql_features.py`: 1,000,000 rows in six shards, with every result compared. The machine was shared, with about 30% steal, and the compiler's libraries were built with `-O1`.
Each cell is the CPU seconds of three rounds. Kintsugi's first `group` reads cold pages. "Before" is the first working version of both statements.

| statement | PostgreSQL 15 | before | after | change |
|---|---|---|---|---|
| `group` | 0.47 0.44 0.43 | 1.80 0.81 0.87 | 1.97 1.04 0.98 | none |
| `rollup` | 0.74 0.81 0.79 | 2.79 2.63 2.69 | 0.95 1.01 0.95 | finest groups first |
| `cube` | 2.04 1.99 1.90 | 9.13 9.20 9.18 | 1.22 1.11 1.08 | finest groups first |
| `merge` | 1.14 1.46 1.46 | 1.32 1.37 1.41 | 1.49 1.73 1.65 | none |
| `upsert` | 1.80 1.91 1.71 | 1.14 1.15 1.12 | 1.59 1.31 1.45 | none |
| `enum` | 0.26 0.25 0.24 | 0.32 0.31 0.32 | 0.42 0.46 0.42 | none |
| `citext` | 0.86 0.92 0.93 | 0.25 0.22 0.23 | 0.31 0.25 0.31 | none |
| `sql_function` | 0.36 0.41 0.40 | 1.35 1.46 1.48 | 1.77 1.60 1.60 | none |
| `plpgsql_function` | 0.74 0.70 0.74 | 9.87 10.39 10.39 | 0.31 0.33 0.28 | `IF` and `RETURN` become a `CASE` on the shards |
| `plpgsql_loop` | 0.27 0.28 0.26 | 4.52 4.96 5.34 | 1.83 1.85 1.86 | expressions of short types run without a plan |
| `text_search` | 0.92 0.86 0.89 | 0.84 0.91 0.96 | 1.01 0.97 1.03 | none |

The unchanged rows show that the later run was about 20% slower throughout; PostgreSQL's column is of that run. Triggers, GIN and materialized views were not timed.

`sql_function` is inlined, and its time is `numeric` arithmetic: GMP parsed each value of over 18 characters from a string. Parsing up to 38 into a 128-bit integer, and adding
terms of a smaller scale without temporaries, then took it from 1.86 1.87 1.79 to 1.28 1.32 1.44 (PostgreSQL 0.34), and `group` from 1.11 1.11 1.13 to 0.80 0.85 0.77 (0.50). That is one run of each binary.

Two statements miss the goal of twice PostgreSQL's time. `sql_function` is at 3.9 times: each product is still printed and parsed again. `plpgsql_loop` is at 7 times, with a flat
profile of allocations, coroutine frames and the key of each expression's cached plan.

Inlining a PL/pgSQL body must not lose an argument's error, or raise one from a branch that no row reaches. So arguments must be columns, constants or parameters, and a failing constant keeps the interpreter.

## The differential test

New seeds, from 910,000: 141,316 statements of `general`, `evaluation`, `features`, `grouping` and `merge`. After the change of `numeric`, 25,337 more of `general` from 920,000. The one difference was a `ts_rank` whose query of eight words has
`a` both with and without `:*`. Both systems keep one of the two, and Kintsugi's sort is stable; presumably PostgreSQL's is not for longer lists. It is [documented](../docs/search.md), not fixed.
