# W50: a correlated volatile subquery ran once for each shard

**Found.** By a model that compared statements with PostgreSQL. `SET token = (SELECT ... random() ... WHERE t.id IS NOT NULL)` gave 200 rows 4 tokens.

**Cause.** SQLite caches a subquery whose text reads no outer column, and it removes `column IS NOT NULL` for a `NOT NULL` column before it decides that.

**Fix.** In a volatile subquery that the planner takes to be correlated, every `SELECT` with a volatile part tests `typeof()` of the outer columns. That replaces the same test in `LATERAL`.
A test at the top alone was rejected, because SQLite also caches an inner `WITH` entry or `VALUES` list that reads no outer column.

**Cost.** One `typeof()` for each outer column and row of such a subquery. Not measured.

**Test.** "a correlated volatile subquery runs for each row" in `tests/cluster/sql_corpus/skipped_rows.sql`.
