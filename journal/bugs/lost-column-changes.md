# Lost changes of columns left stale generated values, and prevented splits

A tester, a model, lost schema changes with the coordinators' disks.

| lost change | how it showed | cause | fix |
|---|---|---|---|
| `DROP COLUMN` of a generated column | The column was served again, NULL in later rows and stale in an updated one. | A drop leaves the physical column, and the check of the rows after a loss covered only types and `NOT NULL`. | `MakeRowCheck` also compares each generated column with its expression. A table that fails is not served until the `ALTER` is repeated. |
| `ADD COLUMN` | Every split failed with `has no column named lost3_c3`. | The parent keeps the column under that name, and the split wrote all its columns to children that lack it. | `RowRouter` omits lost columns, in the copy and in the catch-up. |
| `DROP COLUMN` of a `NOT NULL` column | `no such table`, as designed, but the runbook had no row for it. | | It has one. |

The first attempt changed only the check, and the test still failed: such a drop had no schema version, so no shard noticed its loss. Dropping a generated column or its expression now raises the version, as a widening does, and a statement on the table cannot defer it.

Computing the values again would keep the table served, but would be a write that the operator did not ask for, with unique indexes and checks that can fail on it. The previous release has no generated columns, so its entries replay as before.

Cost: a shard that undoes a lost change evaluates each generation expression once for each row.

**Open: a regression.** A tester of the fix, a model, found that stored values can rightly differ from their expression: after a change of the column's type, or a `tzdata` update. Any lost schema change then withholds that intact table, until `DROP EXPRESSION`.
No fix was tried. We kept the check, since it replaces wrong values with an error. `test_a_widened_generated_column_is_served_after_an_unrelated_loss` is expected to fail.

Tests: `test_a_generated_column_with_stale_values_is_not_served`, `test_a_shard_with_a_lost_column_can_be_split`, `test_a_table_is_served_once_a_lost_drop_of_a_column_is_repeated`.
