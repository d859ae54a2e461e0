# W37: RETURNING rows came out of input order

**Found.** By a model that tested single and large statements independently. It showed for an upsert whose conflict
target has an expression or a NULL, and for identical rows of a table without a key.

**Cause.** The coordinator matched returned rows with proposed ones by key columns, which do not identify a row in these
cases.

**Fix.** A shard returns its rows in order, so the nth returned row of a distribution key is the nth proposed one. If
`DO NOTHING` can skip rows, all columns are matched.

**A second fix.** `DO UPDATE ... WHERE` was matched by the unassigned key columns, which failed for a key with an expression and for an
assigned key. SQLite's `RETURNING` cannot name the source row, but it runs in turn with the conflict clause. So the clause now counts the rows that it skips
for each distribution key, and `RETURNING` reads that count, which gives each row its number among the proposed ones.

**Failed attempt.** The first fix joined the numbered rows, which SQLite ran as a nested loop: a tester's 10,000 rows
took over 8 s. A window over the union of both sides now pairs them, which needs only sorts.

**Cost.** Four sorts on the coordinator replace a grouping, a join and a sort. Not measured.

**Test.** The script "RETURNING gives inserted rows in the order of the input" of
`tests/cluster/sql_corpus/evaluation_rules.sql`, which `test_evaluation_rules.py` runs.

The second fix has the script "RETURNING keeps the order of the input if DO UPDATE skips rows".

**Through `WITH`.** A model suspected that `WITH w AS (INSERT ... RETURNING ...) SELECT * FROM w` lost the order, and it did: only the statement's own write restored it.
A `WITH` query now does too, unless each reader sorts or aggregates its rows, or they come unsorted from shards. The script is "RETURNING keeps the order of the input through WITH" of `skipped_rows.sql`.
