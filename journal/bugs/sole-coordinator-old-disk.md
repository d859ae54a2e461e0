# D52: a sole coordinator with an old disk reused history

Found by reading, by a model that followed the other testers' leads.

**Cause.** A sole voter trusts its disk, and so do three that are all rolled back. They start no generation ([D45](lost-voter-keeps-other-history.md)), so D42 to D48 applied without any declaration.

**Fix.** Each leader tags its entries with a random segment id. A worker keeps the last (segment, index) that it has heard of in its statement log, and reports it when it registers; a coordinator does in its heartbeats. If the state lacks that position, a command marks the state as outdated. It then has no session, ignores all commands, and updates no worker that registers. `lost_coordinator` is the way out, and starts a generation. A new primary opens no session until all workers are checked or a second has passed.

An index alone does not work: session renewals carry the old log past it within seconds. Nor does a term, which the old disk uses again. The command compares the position when it is applied, so a deposed primary raises no false alarm. A worker without an `identity` file reports no position, since it may be another cluster's. A learner with a later log no longer aborts on the conflict.

**Second fix.** The old metadata was served after that second if the workers were down. A primary that has seen no live session now opens none until a worker of the cluster has shown its position (`test_restarted_coordinators_serve_nothing_before_a_worker_connects`). So restarted coordinators serve nothing while all workers are down.

**Third fix.** One worker that had been down was then enough, although another had the evidence. A sole voter now awaits every worker that its disk lists as up, and does not list such a worker as down meanwhile,
or a second restart would end the wait (`test_a_sole_coordinator_awaits_each_worker_that_its_disk_lists_as_up`). The cost: a worker that dies with the coordinator stops the cluster until it is started or
`lost_coordinator` is set (`test_an_operator_ends_the_wait_of_a_sole_coordinator_for_a_worker`). No rule avoids that wait, because the coordinator sees the same with a current disk and an old one.

**What remains.** The workers that connect may have missed the later entries: they were down, or crashed before they stored the position. If all did, no fix exists. Take a history in which the entries were committed and the disk rolled back, and one in which they were never sent. Every disk and every message is then the same, so a rule that serves in the second serves in the first. Only a second durable copy before each acknowledgment tells them apart, and that is what three coordinators are. If only a worker that the old disk lists as down has the evidence, waiting for all workers would find it, but then one dead worker would stop the whole cluster after each restart of a sole coordinator, which the promise to survive a worker's loss excludes.

**Fourth fix (D64).** That second copy now exists: a sole coordinator gives votes to two workers, as two coordinators did to one. Removing the exception in `VoterManager` was not enough.
A disk from before the change of voters still elects itself, and its entries then share terms and indexes with the workers' different ones. Two rules close that:

- A sole voter's recovery asks the workers that its log lists as up. Their answers carry the newer configuration, and it rejoins as a follower.
- If it lists none, it is found outdated as before. It then accepts no entries and adds no voters, so the workers' logs survive, and emptying its directory loses nothing.

The cost: the cluster stops while both voting workers are down, and with exactly two workers nothing can replace a dead one's vote. We took that over a hole for two-worker clusters.
A model that tested this found that a restarted coordinator waited for a removed worker; removed workers now count as declared lost, like coordinators.
With one worker the proof above stands, and is a limit of the guarantees. Tests: `tests/cluster/test_sole_coordinator.py`, which replaces the two tests of the third fix.

**Cost.** A worker syncs its log once for each change of its shards, their schemas or a reference table, and once after a burst of writes. While a worker is down, a coordinator that starts within a second of an election waits for the rest of it.

**Tests.** In `test_old_coordinator_disks.py`: `test_a_sole_coordinator_does_not_serve_an_old_disk`, `test_an_operator_accepts_the_old_disk_of_a_sole_coordinator` and `test_a_coordinator_that_does_not_vote_reveals_old_disks_of_all_voters`.
