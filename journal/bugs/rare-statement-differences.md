# Four rare statements differ from PostgreSQL (one is open)

The [combined test](../combined-feature-test.md#finds) found the first three, and [generated statements](../grouping-sets-and-merge.md) the last.

| statement | PostgreSQL 15 | Kintsugi |
|---|---|---|
| `SELECT (SELECT sum(f(t.v))) FROM t`, where the inlined `f` ignores its argument | One row | One for each row of `t` |
| `REFRESH` of a materialized view whose function counts that view's rows | The former count | 0 |
| A `MERGE` that deletes a referenced key and inserts it again | Succeeds | `23503` |
| `ts_rank('ab:1', 'e \| a:* \| a \| c \| g \| d \| f \| h')` | 0.008684673 | 0 |

The three silent ones now get `0A000`, as `test_refused_differences.py` checks. PostgreSQL's answers would need aggregates of an outer query, a refresh that keeps the old rows
until its query has ended, and the order of one unstable sort. The `MERGE` is open, and `test_a_rare_statement_has_the_outcome_of_postgres` has it.
