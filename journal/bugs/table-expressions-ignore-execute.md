# Checks and indexes ignored a revoked `EXECUTE`

**Found by** a tester (a model).

**Cause.** Shards evaluate the inlined bodies, so the write's plan did not list those functions.

**Fix.** It lists those of the checks and indexes that the write may evaluate. PostgreSQL needs the privilege only once a row is written, and not while its session has cached an index's inlined SQL function.

Schema changes had the same gap. They now check the functions of a validated check, a new column's default or generation, a conversion and an index, which is built as the table's owner.
PostgreSQL prepares an index's keys and a domain's check only for a first row. Here a table counts as empty only if no committed transaction has written it.

**Tests.** `rules_of_functions_and_types.sql` and `executed_functions.sql` in `sql_corpus/objects`.

**Still open.** A tester, a model, found that an expression index on an empty reference table now needs `EXECUTE`, since the editor does not know whether that has rows. A rewriting `ALTER COLUMN TYPE`, and a domain's check in `ADD COLUMN` of an empty table, still need none. No fix was tried.
