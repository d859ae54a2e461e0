# W35: catalog functions gave other answers than PostgreSQL

**Found.** By a model that tested clients independently. `has_table_privilege` was NULL for a sequence and failed for
`public` and `WITH GRANT OPTION`. `col_description(oid, 0)` was NULL. A default with a backslash was printed as `E'...'`
and an interval ignored `IntervalStyle`, so Active Record read both as nil. `\d` printed extra parentheses.
`information_schema._pg_expandarray` gave `42883`.

**Cause.** The functions covered only the common arguments, and printed the stored text of an expression as it is.

**Fix.** They take those arguments. The stored text is adapted when it is printed, so existing definitions benefit too.
The pretty form drops the parentheses of an index key and of the operands of `AND` and `OR`.

| missing or wrong | second fix |
|---|---|
| `pg_proc`, `pg_operator` and `pg_cast` were empty. | They list the registry's entries. A refusal was no option, because `pg_dump` reads them whole. |
| `information_schema` lacked `NOT NULL` constraints and the system relations. | It has them, except for the schema `kintsugi`, which tools would take for the user's. |
| An unlogged table or sequence showed as permanent. | The catalog has a flag, with no other effect. Those of earlier versions stay permanent. |
| `relacl` was `text[]`. | It is `aclitem[]`. That type cannot be named in SQL. |
| JDBC's `getPrimaryKeys`, `getIndexInfo` and `getBestRowIdentifier` were refused. | `_pg_expandarray` of an `int2vector` gives a pair, of which a query may only select the fields. |
| `pg_locks` had no table locks. | A condition that asks for them is refused. |

**Not fixed.** `pg_locks` without such a condition still shows only advisory locks. Requiring `locktype = 'advisory'` would refuse `WHERE NOT granted`, and table
locks are counters in each coordinator's threads that name no session. The pretty form of an expression keeps the parentheses of nested arithmetic and
casts, which does not change its meaning; that was not attempted.

**Cost.** None.

**Test.** `test_catalog_functions_give_the_outcomes_of_postgres` in `tests/cluster/test_value_differences.py`, and `test_jdbc` in
`tests/cluster/test_clients.py`.

**Expected to fail.** `test_catalog_query_has_the_rows_of_postgres` in `tests/cluster/test_known_evaluation_differences.py`.
