# C6: a subquery that two comparisons shared crashed the coordinator

**Found.** By a model that tested the answers of single statements independently. `WHERE parcel_id = 2 AND (subquery)
BETWEEN 1 AND (subquery)` overflowed the stack, as did row comparisons.

**Cause.** Both comparisons pointed to one relation. The planner gathered the rows that the first one filters. For the
second it then limited the shared relation to the keys of that gather, which so read itself.

**Fix.** `BETWEEN` binds an operand with a subquery once for each comparison, as PostgreSQL does. Row comparisons still
share theirs. For those the planner adds no semi-join with a gather that contains the limited rows. That is the only
rewrite that makes a relation read a step above it; the others replace a shared relation by an equal one.

**Cost.** Without the semi-join, such a row comparison gathers all rows of the subquery's table. Not measured.

**Test.** The script "a subquery that several comparisons read" of `tests/cluster/sql_corpus/evaluation_rules.sql`,
which `test_evaluation_rules.py` runs.
