# W4: after constant folding, a subquery's aggregate aggregated the outer query

**Found.** By a model that tested the answers of single statements independently. `(SELECT sum(CASE WHEN 'flat' = 'flat'
THEN o.fee ELSE i.fee END) FROM items i ...)` returned one row with the outer sum, or failed with `XX000`. An `UPDATE`
stored that sum.

**Cause.** SQLite assigns an aggregate to the innermost query whose columns its text names. Folding, an ignored `ORDER
BY` or an unused column removed the last inner column after the binder's check.

**Fix.** An aggregate that reads any outer column gets a `FILTER` on an always true column of its own query. The rule
does not ask which inner columns survive, because the generator itself drops some.

**Cost.** One test of a constant for each row of such an aggregate. Not measured.

**Test.** The script "an aggregate stays in its subquery if it loses the columns of that query" of
`tests/cluster/sql_corpus/evaluation_rules.sql`, which `test_evaluation_rules.py` runs.
