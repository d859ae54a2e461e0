# W29: a row IN a correlated subquery failed if an index applied

**Found.** By a model that tested the answers of single statements independently. `(a, b) IN (SELECT ... WHERE other.a =
e.a)` failed with `XX000`, "no such column".

**Cause.** To use the index, the generator joined the subquery in `FROM`, where it cannot read the table beside it. Its
test only excluded references to queries outside the filter.

**Fix.** A correlated subquery stays in the condition.

**Cost.** None.

**Test.** The script "a subquery that several comparisons read" of `tests/cluster/sql_corpus/evaluation_rules.sql`,
which `test_evaluation_rules.py` runs.
