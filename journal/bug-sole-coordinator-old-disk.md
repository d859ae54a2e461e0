# D52: a sole coordinator with an old disk reused history

Found by reading, by a model that followed the other testers' leads.

**Cause.** A sole voter trusts its disk, and so do three that are all rolled back. They start no generation ([D45](bug-lost-voter-keeps-other-history.md)), so D42 to D48 applied without any declaration.

**Fix.** Each leader tags its entries with a random segment id. A worker keeps the last (segment, index) that it has heard of in its statement log, and reports it when it registers; a coordinator does in its heartbeats. If the state lacks that position, a command marks the state as outdated. It then has no session, ignores all commands, and updates no worker that registers. `lost_coordinator` is the way out, and starts a generation. A new primary opens no session until all workers are checked or a second has passed.

An index alone does not work: session renewals carry the old log past it within seconds. Nor does a term, which the old disk uses again. The command compares the position when it is applied, so a deposed primary raises no false alarm. A worker without an `identity` file reports no position, since it may be another cluster's. A learner with a later log no longer aborts on the conflict.

**What remains.** The old metadata is served until the first node with a later position connects, if none does within that second. A worker hears of entries that do not concern it within 400 ms, and stores their position only with its next write.

**Cost.** A worker syncs its log once for each change of its shards, their schemas or a reference table, and once after a burst of writes. While a worker is down, a coordinator that starts within a second of an election waits for the rest of it.

**Tests.** In `test_metadata_loss.py`: `test_a_sole_coordinator_does_not_serve_an_old_disk`, `test_an_operator_accepts_the_old_disk_of_a_sole_coordinator` and `test_a_coordinator_that_does_not_vote_reveals_old_disks_of_all_voters`.
