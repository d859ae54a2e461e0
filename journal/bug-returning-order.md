# W37: RETURNING rows came out of input order

**Found.** By a model that tested single and large statements independently. It showed for an upsert whose conflict
target has an expression or a NULL, and for identical rows of a table without a key.

**Cause.** The coordinator matched returned rows with proposed ones by key columns, which do not identify a row in these
cases.

**Fix.** A shard returns its rows in order, so the nth returned row of a distribution key is the nth proposed one. If
the conflict clause can skip rows, the columns that it leaves unchanged are matched too.

**Not fixed:** if `DO UPDATE ... WHERE` skips a row and the conflict target has an expression, rows of different
distribution keys may still be interleaved in another order. SQLite's `RETURNING` cannot name the source row. A client
cannot match such a result by position anyway, because rows are missing.

**Failed attempt.** The first fix joined the numbered rows, which SQLite ran as a nested loop: a tester's 10,000 rows
took over 8 s. A window over the union of both sides now pairs them, which needs only sorts.

**Cost.** Four sorts on the coordinator replace a grouping, a join and a sort. Not measured.

**Test.** The script "RETURNING gives inserted rows in the order of the input" of
`tests/cluster/sql_corpus/evaluation_rules.sql`, which `test_evaluation_rules.py` runs.

**Expected to fail.** `test_upsert_on_an_expression_that_skips_rows_returns_the_input_order` in
`tests/cluster/test_known_evaluation_differences.py`.

**Review.** A model that did not write the change accepted the expected failure's new marker, which is still strict and accepts only the
same comparison's failure.
