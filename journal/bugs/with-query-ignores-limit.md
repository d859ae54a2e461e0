# H67: a volatile or materialized recursion ignored its LIMIT

**Found.** By a model that compared statements with PostgreSQL. "Draw until a code is free" ran until `statement_timeout`.

**Cause.** Such a `WITH` query was a step of its own, or `MATERIALIZED` for SQLite. Both compute all rows.

**Fix.** If an unsorted `LIMIT` or an `EXISTS` reads its only reference row by row, it stays a co-routine. The `LIMIT` becomes the step that runs once.

**Cost.** None known.

**Test.** "LIMIT ends a volatile or materialized WITH query" in `tests/cluster/sql_corpus/skipped_rows.sql`.

**Not changed.** A recursion that is joined with a distributed table is computed whole, volatile or not, because its rows choose the shards. In PostgreSQL that depends on the plan,
and it also computed all rows for the `LEFT JOIN` that was tried. `NOT EXISTS` and `NOT IN` stop early.
