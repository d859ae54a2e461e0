# W22: volatile calls ran too often or too seldom

**Found.** By a model that tested single and large statements independently. A function in `FROM` ran for each row
beside it, an uncorrelated subquery once on each shard, two equal aggregates once, and the key of a percentile apart
from its value. A full join lost and repeated rows.

**Cause.** No rule said how often a volatile expression runs. Each place left it to SQLite, or to the number of shards.

**Fix.** An uncorrelated volatile subquery or function in `FROM` is a step, which runs once. An aggregate's volatile
arguments are computed below it, each once, and equal calls stay separate unless one is a sort key. A sort key is
matched with the select list as if equal calls were one, or `SELECT DISTINCT` would not find it. A set-returning call
in a select list runs for each row, also on shards, where it ran once.

Two rare constructs are refused with `0A000`: a full join with a volatile condition or a volatile, correlated side,
because the join is generated as two queries; and a volatile set-returning call without columns beside another in a
select list over several rows.

**Cost.** One more step for such a subquery, such as `(SELECT id FROM t ORDER BY random() LIMIT 1)`. Not measured.

**Test.** The script "a volatile call runs as often as in PostgreSQL" of
`tests/cluster/sql_corpus/evaluation_rules.sql`, which `test_evaluation_rules.py` runs.
