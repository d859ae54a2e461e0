# W35: catalog functions gave other answers than PostgreSQL

**Found.** By a model that tested clients independently. `has_table_privilege` was NULL for a sequence and failed for
`public` and `WITH GRANT OPTION`. `col_description(oid, 0)` was NULL. A default with a backslash was printed as `E'...'`
and an interval ignored `IntervalStyle`, so Active Record read both as nil. `\d` printed extra parentheses.
`information_schema._pg_expandarray` gave `42883`.

**Cause.** The functions covered only the common arguments, and printed the stored text of an expression as it is.

**Fix.** They take those arguments. The stored text is adapted when it is printed, so existing definitions benefit too.
The pretty form drops the parentheses of an index key and of the operands of `AND` and `OR`. The missing function is
refused with `0A000`.

**Not fixed:** the pretty form keeps the parentheses of nested arithmetic and casts. JDBC's `getPrimaryKeys` still needs
composite values. `pg_proc`, `pg_operator` and `pg_cast` are empty, an unlogged table shows as permanent,
`information_schema` lacks `NOT NULL` constraints and the tables of `pg_catalog`, `relacl` is `text[]`, and `pg_locks`
has no table locks. None of these was attempted.

**Cost.** None.

**Test.** `test_catalog_functions_give_the_outcomes_of_postgres` in `tests/cluster/test_value_differences.py`.

**Expected to fail.** `test_catalog_query_has_the_rows_of_postgres` in `tests/cluster/test_known_evaluation_differences.py`.
