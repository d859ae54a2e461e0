# The restore of a new child of a split lost archived rows

**Found by** a model that had not written the code.

**How it showed.** Both placements of a split's children were lost right after the cutover. `restore_shard` promised every write up to a time after the load, and restored 585,530 of 600,000 rows.
For a small shard it found no backup, and advised `accept_data_loss`.

**Cause.** A child is archived like any shard, and was [closed](../backup.md) at an index once its own log was archived. That promises every acknowledged write only after the cutover: before it, those are in the parent.
The cutover did not wait for the archive either.

**Fix.** Once a child has caught up, each closure also waits until the child has imported what the parent had at its start. The drain begins after the archive has one such closure. So the last closure of every routed child is true.

| rejected, by reasoning | why |
|---|---|
| Refuse the restore of a child whose archive ends before the cutover. | Truthful, but the operator would need a second cluster for rows that the backup has. |
| Wait for the archive while the parent is stopped. | Its writes would wait for up to 0.5 s, or for a hung directory. |
| Make every closure of a child wait for the import. | `restorable_until` would stand still during a copy of hours. |

**Test.** `test_children_that_are_lost_just_after_a_split_are_restored_with_the_archived_rows`. The tester's four cases now restore all rows.
It covers the wait of the cutover. No test covers the closure's wait for the import, a lag of a few milliseconds.
