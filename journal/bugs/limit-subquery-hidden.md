# W23: a subquery in LIMIT was hidden from the planner

**Found.** By a model that tested the answers of single statements independently. It saw the statement's own writes, or
failed with `XX000` on a shared `WITH` query.

**Cause.** The count was wrapped in a node that no pass enters, and was planned only when its step was generated.

**Fix.** A value with a subquery is now a scalar subquery over a step, which every pass sees.

**Other places.** A catalog function of a subquery, such as `format_type((SELECT ...), NULL)`, used the same node and
now uses the same step. The first attempt recursed without end, because the step's own call was hoisted again.

That recursion was not new: this script crashes the coordinator of 0.4.0.

**Cost.** None.

**Test.** The script "a subquery in LIMIT or in a catalog function is part of the statement" of
`tests/cluster/sql_corpus/evaluation_rules.sql`, which `test_evaluation_rules.py` runs.
