# A shard whose leader had no space for a committed migration stopped

**Found by** a model, from the [treatment of failed steps](simulated-placement-faults.md).

**How it showed.** A conversion passed its check of the free space and committed. Another program then took the leader's space. The table got `53100` until that was freed,
although the follower had room. Only a leader with less than a thirty-second of `min_free_disk_bytes` gave its leaderships away.

**Fix.** The primary swaps such a leader with a follower that has more unreserved space, and at least `min_free_disk_bytes` (`Balancer::MoveFailedMigrationsAway`).

An earlier attempt let the leader report a fault if its follower had twice its free space. It failed because a follower that had not replayed the migration only looked emptier.
Two things differ now: each worker [reserves](migrations-share-free-space.md) the space of the migrations that it has not applied, and a swap is no fault, so a wrong guess removes no placement.

**Cost.** The swap waits for the balancer's next round, up to 5 s. The former leader then cannot replay the migration, and is replaced like any full follower.

**If no placement has the space.** Short statements on the shard's other tables already ran on the old schema, but transactions got `53100` too. They now run there as well. One whose own table the pending
migration changes gets `40001` if it spans that. With this allowed for every pending migration, not only a failed one, 120 seeds of the simulator had no violation.

**What remains.** The converted table then has no space for its new content on any placement, and gets `53100` until it has. So do long writes of the shard's other tables. That is the [limit of a full disk](../../docs/limits.md#a-nearly-full-disk).

**Tests.** `test_a_follower_replaces_a_leader_without_space_for_a_migration` and `test_transactions_use_other_tables_while_no_placement_has_space_for_a_migration`.
