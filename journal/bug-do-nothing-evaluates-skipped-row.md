# ON CONFLICT DO NOTHING failed on the index expression of a skipped row

**Found by** a model that tested clients independently.

**How it showed.** With an index on `code::int`, an insert of a duplicate key with the code `'x'` gave `22P02` if the clause had no target. PostgreSQL skips the row.

**Cause.** SQLite computes each index's key as it checks that index, and without a target it checks the newest index first.

**Fix.** For a table with an expression or partial index, a clause for the first unique index on plain columns precedes the general one. A row that conflicts only in another index
can still get the error.

**Test.** The script "DO NOTHING computes no index expression for a row that it skips" of `tests/cluster/sql_corpus/evaluation_rules.sql`.
