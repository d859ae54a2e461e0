# GET STACKED DIAGNOSTICS returned a table name with a NUL byte

**Found by** a model that tested the clients. For a table outside the initial database's schema `public`, `TABLE_NAME` was `'orders\x0016384'`. Once a handler had stored that text, `pg_dump` wrote a dump that did not load.

**Cause.** An error names its table by `catalog::MakeFullName`, and only the session's error report split that name.

**Fix.** The interpreter splits it too. We read the other uses of full names, and found none that reaches a user. One error had the reverse mistake: a duplicate in a new global index had the bare name, so it reported the schema `public`.

**Cost.** None. Values that were already stored keep their NUL byte.

**Tests.** `tests/cluster/test_error_table_names.py`.
