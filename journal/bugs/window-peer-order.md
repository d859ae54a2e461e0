# W3: calls over one window saw its peers in different orders

**Found.** By a model that tested large statements and analysts' SQL independently. `lag` contradicted `lead` if a call
over another window stood between them.

**Cause.** SQLite sorts once for each frame, in the order of the calls, so another window's sort came between two sorts
by the same keys. A write also [added keys](write-sorts-each-aggregate.md) to some calls only.

**Fix.** Calls with the same `PARTITION BY` and `ORDER BY` form one operator, and each ordering has an operator of its
own. Within one, SQLite's sorts are stable. A volatile key is computed once below them, and a target that repeats it
gets that value.

**Other places.** A key that contains a subquery counted as another ordering for each call, until [equal subqueries matched](equal-subqueries-do-not-match.md).

**Cost.** The first fix made a join quadratic if one side had two windows: each nested window lowers SQLite's estimate of
the rows, until it builds no index for the other side. The generator now raises the estimate of such a side.

**Test.** The script "calls over one window see its peers in one order" of
`tests/cluster/sql_corpus/evaluation_rules.sql`, which `test_evaluation_rules.py` runs.
