# H27: A nearly full worker never rejoins

Found by a model that tested storage independently. A follower restarted 6 MiB below `min_free_disk_bytes`. It stayed inactive, so it never replayed the `TRUNCATE` that would have freed its space.

Cause: a rejoin required that much free space, although it needed none.

Fix: with the reports of [C16](returning-worker-gets-too-large-shard.md), a placement whose shard has not grown rejoins whatever the free space.

Test: `test_a_worker_below_its_reserve_rejoins_a_shard_that_has_not_grown`.
