# A shard with lost pages looked healthy, and could not be restored

**Found by** a model that followed the runbooks. After a last placement had been copied with a lost page, `kintsugi status`, the status page and the alerts showed no fault.
`restore_shard`, which the manual advises, answered that the placement was intact.

**Cause.** Only `kintsugi.shards` read `is_damaged`. Before such copies existed, the shard had stayed degraded, which those tools showed.

**Fix.** All three report it, through `kintsugi_cluster_damaged_shards` and `KintsugiShardsDamaged`. `restore_shard` accepts a damaged shard, and clears the flag.

A tester of that fix, a model, restored a damaged shard that had one placement and a witness. The running leader, now a former placement, took over again, and the call reported success.
Such a restore now raises the witness's `min_position` beyond every log (`test_a_damaged_leader_does_not_undo_its_restore`).

The same tools showed nothing after a verification had found that placements differ. They now read `is_disputed`.

**Tests.** `test_a_shard_with_a_lost_page_is_reported_and_can_be_restored` and `test_a_difference_is_reported_until_the_placements_agree`.
