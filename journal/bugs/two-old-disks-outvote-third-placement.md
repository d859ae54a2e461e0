# Two old disks outvoted the third placement

**Found by** a model that tested the core. All nodes were killed right after a write, two of three placements returned with old disks, and the third started 9 s later. The shard had resumed without the write, and the third placement was overwritten.

**Cause.** Two restarted placements compared their logs without a third that was down. That shows one old disk, but not two.

**Fix.** They wait for all three logs. `remove_worker` accepts the third worker in that state, since a disk that is lost for good has nothing to add.

**Cost.** If all three placements fail at once, as in a power loss, the shard is unavailable until the last worker returns or is removed. A shard with two placements waits likewise. Any two failures are still tolerated.

**Rejected.** Resuming if all coordinators have outlived the restarts, and so have reported their positions: a fault that stops three racks rarely spares every coordinator.
Stopping the shard when the third returns with a further entry: after a power loss that entry is usually one that was never acknowledged, and reads in between would have been wrong.

**Tests.** `test_two_old_disks_do_not_outvote_the_third_placement`, `test_two_restarted_placements_serve_once_the_third_is_removed`, and the mutation `all_logs_compared`.
