# W21: WHERE random() < p over a join kept all rows or none

**Found.** By a model that tested the answers of single statements independently. A parent with 1,000 children gave 0 or
1,000 rows.

**Cause.** SQLite tests a condition without columns in the outermost loop, evaluates the key of an index search once,
and runs an uncorrelated subquery once. The generator used such a subquery for `ANY` and `ALL` of an array.

**Fix.** A volatile condition is hidden from indexes. One without columns is applied to the finished join, which SQLite
may not merge with its parent. In a recursive term, which cannot be nested, it reads a column of each table instead. A
volatile `ANY` or `ALL` is one function call. At first that included `= ANY` of a volatile value and an array that is
not volatile, which took quadratic time. That form is an `IN` again, whose left operand is outside the subquery.

**Other places.** The planner also moved such a condition into the part of a join that stays on the shards, and merged
its join with the one above. It does neither now.

**Cost.** A volatile condition uses no index, as in PostgreSQL. Not measured.

**Test.** The script "a volatile condition is tested for each row" of `tests/cluster/sql_corpus/evaluation_rules.sql`,
which `test_evaluation_rules.py` runs.
