# C7: A read-only query quarantines healthy placements

Found by two models that tested SQLite's assumptions and SQL independently. Each query got `SQLITE_CORRUPT` from a temporary
B-tree, which the worker takes for damage of the shard.

| query | cause | fix |
|---|---|---|
| `EXCEPT` on one integer column | That of [D19](delete-corrupts-one-column-table.md). | The same. |
| A key list with `''` and `' '` on a `char(n)` distribution column | The list's variable had the column's length, so the generator omitted the `rtrim` of [its defence](../sqlite-planner.md#an-empty-and-a-blank-bpchar). The keys are unpadded. | The variable has no length. |

Not done: excusing `SQLITE_CORRUPT` of a temporary B-tree. The code does not name the tree, so only a check of the whole shard file
could tell. Another such fault of SQLite would again cost a repair.

Test: `test_one_column_tables.py`.
