# ON CONFLICT DO NOTHING failed on the index expression of a skipped row

**Found by** a model that tested clients independently.

**How it showed.** With an index on `code::int`, an insert of a duplicate key with the code `'x'` gave `22P02` if the clause had no target. PostgreSQL skips the row.

**Cause.** SQLite computes each index's key as it checks that index, and without a target it checks the newest index first.

**Fix.** For a table with an expression or partial index, a clause for each unique index precedes the general one, in PostgreSQL's order. The first fix had only one such clause, so a row that conflicted in a second
index still failed. Two clauses must never resolve to one index, which SQLite 3.40 mishandles, so an index gets none if SQLite may take another one for its target.

**Test.** The two scripts on `DO NOTHING` in `tests/cluster/sql_corpus/evaluation_rules.sql`.
