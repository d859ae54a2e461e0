# W32: errors came from rows or shards that the statement never reads

**Found.** By a model that tested single and large statements independently. `first_value(fee / weight)` failed on a row
that is not the first. A branch of a `UNION ALL` on one key divided by the count 0 that its subquery saw on another
shard.

**Cause.** SQLite evaluates a window call's arguments for every row. And a subquery on the source's shard did not pin
its operator to that shard.

**Fix.** `lag`, `lead`, `first_value`, `last_value` and `nth_value` fetch the columns of their argument, and the
expression and the default are evaluated above the window. The subquery pins its operator.

An argument with a correlated subquery was at first still evaluated for every row. `MapVariables` now renames the columns that a subquery reads, too.
Such a subquery no longer runs beside its row on the shard, so the coordinator gathers its table.

**Cost.** One window call for each column of the argument, and one more. The pinned branch is a step of its own. Not
measured.

**Test.** The script "a window call evaluates its arguments only on the rows that it returns" of
`tests/cluster/sql_corpus/evaluation_rules.sql`, which `test_evaluation_rules.py` runs. Also "a subquery on one key runs
on no other shard".

The subqueries have the script "a window call evaluates a subquery only on the rows that it returns".
