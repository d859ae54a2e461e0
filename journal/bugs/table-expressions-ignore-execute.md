# Checks and indexes ignored a revoked `EXECUTE`

**Found by** a tester (a model).

**Cause.** Shards evaluate the inlined bodies, so the write's plan did not list those functions.

**Fix.** It lists those of the checks and indexes that the write may evaluate. PostgreSQL needs the privilege only once a row is written, and not while its session has cached an index's inlined SQL function.
Schema changes that evaluate such a function on old rows still need no privilege.

**Test.** `sql_corpus/objects/rules_of_functions_and_types.sql`.
