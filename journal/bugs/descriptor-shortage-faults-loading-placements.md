# A shortage of descriptors makes placements faulty at a restart or a repair

Found by a model that tested the [reserve of descriptors](new-files-take-last-descriptors.md). With `RLIMIT_NOFILE` from 96 to 1,024, hundreds of shards and restarts under load,
placements became faulty with `53000`. No write was lost.

Only opening and reverting a shard waited for a descriptor. The first load, and the load after a file was replaced, did not. Now they do, and the store is busy meanwhile.

Failed attempt: waiting only in the first load. The tester's script then still showed 16 faults, in repairs. With both, it showed none at limits of 128 and 1,024.

Not changed: if the replacement itself gets no descriptor, it cannot be repeated, and the repair's target counts as faulty until the next repair. That target is inactive.

Cost: such a placement serves later, instead of being copied again.

Test: `test_placements_wait_for_descriptors_to_load`, which shows 100 faults without the fix.
