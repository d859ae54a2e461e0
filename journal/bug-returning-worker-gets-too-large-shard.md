# C16: A returning worker gets a shard that does not fit

Found by a model that tested storage independently. A shard grew to 128 MiB while a worker with a 64 MiB volume was down. It moved back, and filled that disk.

Cause: moves back and rejoins checked the free space for a size of zero.

Fix: workers report the size of their inactive placements, and `PlacementPolicy::CanTakeBack` requires room for the growth. A target also refuses a copy
that would leave less than `min_free_disk_bytes`.

Wrong guess: that the size check was enough. The move started before the worker's first heartbeat, with the free space of its previous process. It now waits for the report.

Test: `test_a_returning_worker_gets_no_shard_that_has_outgrown_it`.
