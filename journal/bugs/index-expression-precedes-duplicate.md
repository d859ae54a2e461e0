# A duplicate key got the error of an index expression

**Found by** a model that compared statements with PostgreSQL independently.

**How it showed.** With a primary key and an index on `10 / size`, the insert of a duplicate key with `size` 0 gave `22012`. PostgreSQL gives `23505`.

**Cause.** SQLite computes the entry of the newest index first, and PostgreSQL that of the oldest.

**Fix.** In a table with an expression index, the trigger for `NOT NULL` and `CHECK` first looks for a duplicate in each older unique index, except for the insert of an upsert.
`ON CONFLICT` clauses would also order SQLite's checks. They were rejected without a trial: the logged statement would name an index, which its transaction may drop before the replay.

**Cost.** One more lookup for each written row and older unique index of such a table. That was not timed. The order among other indexes still differs, as docs/schema.md says; each such error is true of the row.

**Test.** `duplicate_precedes_the_expression_of_a_later_index` in `tests/cluster/sql_corpus/evaluation_rules.sql`.
