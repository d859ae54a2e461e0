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
| `pg_stat_activity` and `pg_locks` showed no session that waits for a row or table lock. | They show the waits that the deadlock detector's graph has (`tests/cluster/test_lock_wait_views.py`). |
| The pretty form kept the parentheses of arithmetic and casts. | `pretty_expression.cc` removes them. |
| After that fix, a tester saw `r[1:(a + b) * 2]` printed as `r[1:(a + b * 2)]`. | A group after a slice's colon is an operand, and no argument list. |
| A view's result column had the OID and number of the underlying table's. | It has the view's. |

Other queries of `pg_locks`, such as one by `pid` or `mode`, still lacked granted table and transaction locks silently. Listing our own would not give PostgreSQL's
answer: reads release their tables early, schema changes lock late, and there are no locks of indexes or transaction ids. So each scan now needs a condition that
rejects all such rows, or the query is refused (`test_pg_locks_is_complete_or_refused` in `tests/cluster/test_lock_wait_views.py`). The price is that
`SELECT * FROM pg_locks` fails, with a hint that names the condition.

**Cost.** A read of `pg_locks` asks every coordinator, and waits up to 2 s for a silent one.

**Test.** `test_catalog_functions_give_the_outcomes_of_postgres` in `tests/cluster/test_value_differences.py`, and `test_jdbc` in
`tests/cluster/test_clients.py`.
