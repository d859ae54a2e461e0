# C16: A returning worker gets a shard that does not fit

Found by a model that tested storage independently. A shard grew to 128 MiB while a worker with a 64 MiB volume was down. It moved back, and filled that disk.

Cause: moves back and rejoins checked the free space for a size of zero.

Fix: workers report the size of their inactive placements, and `PlacementPolicy::CanTakeBack` requires room for the growth. A target also refuses a copy
that would leave less than `min_free_disk_bytes`.

Wrong guess: that the size check was enough. The move started before the worker's first heartbeat, with the free space of its previous process. It now waits for the report.

Test: `test_a_returning_worker_gets_no_shard_that_has_outgrown_it`.

That wait caused a regression, which `test_rack_that_returns_after_its_repair_gets_its_placements_back_without_a_copy` found. Until the report
arrived, no move was pending, so the balancer saw a returned worker that was short of placements and started a rebalance. That moved other shards to the worker,
and left the layout different from the original. The balancer now checks a worker's shortfall only after the worker has reported every displaced placement.
Leader balancing and rack separation do not wait, so a worker whose reads hang cannot stop them.
`test_no_rebalance_starts_before_the_worker_has_reported_its_placements` delays the report by blocking the reads of shard files.
