# D43: a lost move emptied shards

Found by a model that followed the other testers' leads independently. The cause and the generation are described in [D45](bug-lost-voter-keeps-other-history.md).

**How it showed.** A drained worker was again the leader, served no rows, and overwrote its peer. The first fix let both placements compare their logs. If both had moved away, the shard was still served as empty, and the real holders deleted their copies.

**Fix.** A generation marks every shard unconfirmed. Workers then keep the copies that the metadata does not list, and report the end of each log. `ShardConfirmer` waits for all workers, or for 3 s after the last one. If entries are [known to be lost](bug-sole-coordinator-old-disk.md), the newest log leads, wherever it is. A shard stays unconfirmed after such a loss while any worker is absent, or while a listed copy is deleted and no other is found. An unwritten placement now has an empty log, which tells it from a deleted one. A worker that joined in the lost entries counts as absent, and may register again with its data.

**Failed attempts.** The first rule held an empty shard only while two workers were absent, and decided as soon as all known workers had reported. In one run of seven that was before the two that had joined in the lost entries connected, and the shard was served as empty. The second rule waited only for a shard's listed workers. After a lost repair and a lost failover, the only current copy was on an absent, unlisted one, and an older copy was served.

**Cost.** After a proven loss, one absent worker holds every shard until it is started, even empty, or removed. A recovery with current disks does not wait.

**What remains.** A shard continues from an older copy if its only newer ones are on absent workers that joined in the lost entries. No surviving disk names such a worker. Workers would have to store the list of nodes, which was not tried. Waiting for unnamed workers would need a second confirmation from the operator after every proven loss.

**Tests.** In `test_metadata_loss.py`: `test_a_lost_move_leaves_the_remaining_placement_in_charge`, `test_a_shard_whose_moves_are_all_lost_is_not_served_as_empty`, `test_a_shard_waits_for_the_workers_that_it_may_have_moved_to`, `test_a_shard_waits_for_an_unlisted_worker_that_holds_its_only_current_copy` and `test_workers_that_joined_in_the_lost_entries_bring_their_shards_back`. Also `GenerationTest`.

**Expected to fail.** `test_a_shard_waits_for_an_absent_worker_that_joined_in_the_lost_entries`.
