# H39: a huge FOLLOWING offset never ended

**Found.** By a model that tested large statements and analysts' SQL independently. `ROWS BETWEEN 1 FOLLOWING AND
1000000000000 FOLLOWING` on three rows ran until the statement timeout.

**Cause.** SQLite 3.40 counts the offset down at the end of each partition. Upstream's 2364fe3b38 fixes it.

**Fix.** Above an offset of 1,000 the frame becomes a `RANGE` over `row_number` or `dense_rank`, which has the same
rows. A clamp was rejected, because no bound is both small and larger than every partition. `ROWS` with `EXCLUDE GROUP`
or `TIES` cannot be rewritten so, and is refused above 1,000,000.

**Cost.** One more sort for such a frame. Not measured.

**Test.** The script "large frame offsets take no time" of `tests/cluster/sql_corpus/evaluation_rules.sql`, which
`test_evaluation_rules.py` runs.
