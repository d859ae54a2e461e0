# D43: a lost move emptied shards

Found by a model that followed the other testers' leads independently. The cause and the generation are described in [D45](lost-voter-keeps-other-history.md).

**How it showed.** A drained worker was again the leader, served no rows, and overwrote its peer. The first fix let both placements compare their logs. If both had moved away, the shard was still served as empty, and the real holders deleted their copies.

**Fix.** A generation marks every shard unconfirmed. Workers then keep the copies that the metadata does not list, and report the end of each log. `ShardConfirmer` waits for all workers, or for 3 s after the last one. If entries are [known to be lost](sole-coordinator-old-disk.md), the newest log leads, wherever it is. A shard stays unconfirmed after such a loss while any worker is absent, or while a listed copy is deleted and no other is found. An unwritten placement now has an empty log, which tells it from a deleted one. A worker that joined in the lost entries counts as absent, and may register again with its data.

**Failed attempts.** The first rule held an empty shard only while two workers were absent, and decided as soon as all known workers had reported. In one run of seven that was before the two that had joined in the lost entries connected, and the shard was served as empty. The second rule waited only for a shard's listed workers. After a lost repair and a lost failover, the only current copy was on an absent, unlisted one, and an older copy was served.

**Cost.** After a proven loss, one absent worker holds every shard until it is started, even empty, or removed. 

**Workers that no surviving metadata names.** A shard still continued from an older copy if its newer ones were on absent workers that had joined in the lost entries. The history position now counts the workers that have ever joined, and a worker stores it before it copies a shard to one. The difference to the kept count is the number of workers to wait for.

**Distrusted shards** (found by a model that tested the runbook independently). If both listed workers had new disks, the shard counted as decided by the operator. It did not adopt its newest copies, and absent holders deleted them when they returned. It now waits like any other. It adopts only a log with an epoch from the lost entries, since an empty disk makes a stale copy look newer too.

**`accept_data_loss` on a deleted copy** (the same model). The report promised all writes but those of stopped workers, and the shard became empty. A waiting shard now records who has its newest log, and the function refuses an active placement while that worker is up. Its other reports no longer make that promise.

**Tests.** In `test_lost_placement_changes.py`: `test_a_lost_move_leaves_the_remaining_placement_in_charge`, `test_a_shard_whose_moves_are_all_lost_is_not_served_as_empty`, `test_a_shard_waits_for_the_workers_that_it_may_have_moved_to`, `test_a_shard_waits_for_an_unlisted_worker_that_holds_its_only_current_copy` and `test_workers_that_joined_in_the_lost_entries_bring_their_shards_back`. Also `GenerationTest`.

For the last three: `test_a_shard_waits_for_an_absent_worker_that_joined_in_the_lost_entries`, `test_a_shard_whose_listed_workers_have_new_disks_continues_from_its_newest_copy` and `test_a_loss_is_not_accepted_for_an_active_placement_that_has_moved_away`.

**A mistyped name.** At first `remove_worker` of any unknown name resolved one such worker. A model that tried to break the fix mistyped one, and the older copy served. Each worker now stores a hash of every joined worker's name,
as the end of an empty log, ahead of the count in the same statement log. A file with the names could have lagged behind that count. Each name resolves only its own join, and only once
(`test_a_mistyped_or_repeated_name_removes_no_worker_that_joined_in_lost_entries`). A coordinator's heartbeat still has only the count, so the empty name stands for a join that no worker has stored.
It costs 8 bytes for each worker in each registration and its answer.

**One deleted placement** (found by a model that tested the runbook independently). If the lost entries had moved only one placement, both listed ones looked alike, and `accept_data_loss` took the deleted one:
only unlisted workers counted as holders of the newest copy. A listed one now does too (`test_a_loss_is_not_accepted_for_a_deleted_placement_whose_peer_is_complete`). By reading, that record also outlived its
holder's disk, and then recommended an empty worker (`GenerationTest.WaitingShardForgetsNewestCopyThatIsGone`).
Another model then called the function in the 3 s before the primary compares the logs. It now waits until the comparison covers every worker that is up, and the test no longer waits for that itself.
