# Checks and indexes ignored a revoked `EXECUTE`

**Found by** a tester (a model).

**Cause.** Shards evaluate the inlined bodies, so the write's plan did not list those functions.

**Fix.** It lists those of the checks and indexes that the write may evaluate. PostgreSQL needs the privilege only once a row is written, and not while its session has cached an index's inlined SQL function.

Schema changes had the same gap. They now check the functions of a validated check, a new column's default or generation, a conversion and an index, which is built as the table's owner.
**Tests.** `rules_of_functions_and_types.sql` and `executed_functions.sql` in `sql_corpus/objects`.

## Empty tables and rewrites

A tester, a model, found that this made an expression index on an empty reference table need `EXECUTE`, since the editor does not know whether that has rows.
A comparison of the combinations of index, change, kind of table and content with PostgreSQL 15 then showed more:

| PostgreSQL | before |
|---|---|
| It prepares an index's keys only for a first row. | A reference table always counted as having rows, and the transaction's own rows never counted. |
| It prepares a domain's check even for an empty table, and in `ALTER DOMAIN` even without one. | We had guessed that a first row does. |
| It rebuilds the indexes on a retyped column, and all of them if it rewrites the table: for `int` to `bigint`, a domain with rules, a generated or serial column, or a volatile default. | Only a conversion of the stored values checked them. |

**Fix.** The editor stays pure. It returns the error that applies if the table has rows, and the schema transaction decides: it counts a reference table's rows, and knows its own writes.

**Limit.** A plain or distributed table counts as empty only if nobody has written it, so one whose rows were all deleted needs the privilege. No fix was tried, and `test_open_statement_issues.py` has an expected failure.

**Test.** `test_execute_in_schema_changes.py`, whose six cases failed before.
