# A split of a shard whose placements differ kept the leader's rows

A tester, a model, split a shard that `verify_placements()` had reported. Both placements of the children got the wrong leader's rows, a sum of 11,995 instead of 12,000, and the alert ended.

A split reads only the leader, and nothing checked for a dispute.

| operation | now |
|---|---|
| A split of a disputed shard | Fails at once with `55000`. The state machine checks too. The previous release has no splits, so its entries replay as before. |
| A running split whose shard becomes disputed | Is abandoned in that entry. |
| A split of a shard that awaits its comparison after an upgrade | Waits for it, and fails with `55000` after `request_timeout_ms`. The coordinator checks that, since the workers' reports are not in the log. |
| `create_distributed_table` and `create_reference_table` of a table on a disputed shard | Fail with `55000`. They had the same mistake, and dropped the table from the right placement too. |
| A move or a repair | Unchanged: the shard stays disputed, and the replaced file is kept as `.quarantined`. |
| The build of a global index | Unchanged: the rows stay, and `verify_placements()` compares the entries with them. |

A verdict that is committed after the cutover cannot stop the split, which is the known case of an unnoticed difference. So is the distribution of a table before the comparison after an upgrade: refusing that would fail migrations that follow an upgrade.

Cost: those operations wait for the operator's choice and a new verification.

Tests: `test_a_disputed_shard_is_not_split`, `test_a_table_of_a_disputed_shard_is_not_distributed`, `SplitTest.DisputeAbandonsItAndPreventsAnother`, `SplitTest.ShardIsUnverifiedWhileAnyPlacementReportsIt`.
