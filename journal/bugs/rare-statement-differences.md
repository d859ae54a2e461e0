# Four rare statements differed from PostgreSQL

The [combined test](../combined-feature-test.md#finds) found the first three, and [generated statements](../grouping-sets-and-merge.md) the last.

| statement | PostgreSQL 15 | Kintsugi |
|---|---|---|
| `SELECT (SELECT sum(f(t.v))) FROM t`, where the inlined `f` ignores its argument | One row | One for each row of `t` |
| `REFRESH` of a materialized view whose function counts that view's rows | The former count | 0 |
| A `MERGE` that deletes a referenced key and inserts it again | Succeeds | `23503` |
| `ts_rank('ab:1', 'e \| a:* \| a \| c \| g \| d \| f \| h')` | 0.008684673 | 0 |

The three silent ones now get `0A000`, as `test_refused_differences.py` checks. PostgreSQL's answers would need aggregates of an outer query, a refresh that keeps the old rows
until its query has ended, and the order of one unstable sort.

The `MERGE` checked the key after its deletions. It now postpones a `NO ACTION` check to the end if a later clause may add the key, as writes in `WITH` do. That costs a search
of the child table for the deleted keys. That search cannot tell a deferred key from an immediate one, nor the old violations of a `NOT VALID` key from new ones, so those still gave `23503`.
The write now defers such a key, and the statement ends with the check of `SET CONSTRAINTS ... IMMEDIATE` unless the transaction defers it too.
By reading, the postponed check of a table's key to itself looked at the wrong columns after a deletion, which could commit orphans. The `MERGE` scripts of `sql_corpus/rare_forms.sql` test all of this.
