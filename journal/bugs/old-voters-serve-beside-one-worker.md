# D77: old voters served until a worker that knew more connected (partly fixed)

Found by a model that read the manual for unsafe defaults.

**How it showed.** All coordinators start with old disks, beside one worker that had missed the later entries. They served the old metadata a second later, and stopped once another worker connected.

**Cause.** Any one worker's position confirmed the voters' disks. That worker was also registered at once, and so learned positions of the false history, which later marked the current disks as outdated.

**Fix.** A primary that has seen no live session waits for half of all workers, and half of those that its state lists as up. An entry that most of either have stored is then always noticed.
No worker registers or is marked as down before. `lost_coordinator` with the names of workers ends the wait, and neither starts a generation nor accepts outdated metadata.

**What remains.** The absent workers, at most half, may be the only ones with the evidence. The coordinators then see exactly what they see with current disks after a power loss that one of two racks
did not survive, so a rule that serves in that case serves in this one. Waiting for all workers would let one dead worker of 400 stop the cluster after each restart.
With two workers that were both up, one still suffices.

**Cost.** After a restart of all coordinators, nothing serves while more than half of the workers are down, counting dead ones that were never removed.

**Tests.** `test_one_worker_of_three_does_not_confirm_restarted_coordinators`. Expected to fail: `test_one_worker_of_two_does_not_confirm_old_disks`.

**Review.** A model that had not written it checked the argument. It holds for half of the workers. Even if each metadata commit awaited a quorum of workers, the cluster would have to go on with either of two racks,
and old disks may predate that rack's failure. It overstates the case of fewer absent workers: workers hear of an entry only after its commit, so a minority can be alone with it. An acknowledgment that waited for half of them would exclude that,
at the cost of a round trip to them. That was not tried. An entry that no other node or backup has seen is never noticed.
