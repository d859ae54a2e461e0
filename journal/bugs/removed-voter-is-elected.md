# D66, D70: former voters were elected, and overwrote committed metadata

**Found by** `simulator replay 5007114` at c6e982c8, one seed of 8,000 (D70), and by a model that tested the real system (D66).

**How it showed.** In the seed, the voters changed from coordinator-2, coordinator-3 and worker-1 to coordinator-2, worker-1 and worker-2. The two that stayed lost their logs, coordinator-3 was elected,
and worker-2 aborted on a conflict with a committed entry. In D66, coordinator-3 returned with its own disk beside two empty coordinators, while workers voted. Those had restarted, knew no
commit index, and truncated their logs. One variant lost no current voter's disk.

**Cause.** Recovery followed the chain of configurations, and assumed that some member of each remembers its successor. But former voters may all lose their disks.
After that election, nothing protected the current voters' logs.

**Fix.** `src/consensus/raft.h` lists the invariants.

| safety rule | what it does |
|---|---|
| `raft_awaits_possible_voters` | A log that was found empty or damaged says so until it has caught up, also across restarts. If a majority of a configuration does, recovery waits for every node that the newest log lists as up. A sole voter's rule is now a case of this. |
| `raft_keeps_committed_entries` | Each write stores the commit index, and no leader replaces an entry up to it. Only a generation's image does, which keeps `metadata.log.superseded`. A leader also sends nothing to a learner whose stored position it lacks. |
| `raft_compares_term_ids` | Entries carry a random id of their leader. Two groups can elect leaders in one term, and their logs were spliced. |
| `only_served_history_reported` | A member reports no position of a leader that never renewed a session. The former voters' entries had marked the current voters' state as outdated too. |

**What remains.** A rolled-back disk looks intact. If a majority of a former configuration is rolled back, or one is beside an empty one, and no current voter [reaches it in time](#running-voters), it still elects a leader. That leader is found outdated and overwrites nothing,
and emptying the coordinators restores the cluster. A node that the old log lists as down, or not at all, is not awaited, with the same result.

**Rejected.** Asking all nodes after every restart of a majority: one dead worker of 400 would stop the cluster. Letting the outdated group yield by itself: a running coordinator's state would go backward.

**Wrong guesses.** The first version asked the workers at once. The members of a new cluster answer with empty logs for a moment, so every worker started a Raft member; the condition must now hold for four rounds.
The new random test also stalled in 6 of 150 seeds with five voters: an empty voter whose contacts were empty too never asked the voters that asked it. It now asks back.

**Cost.** With two of three disks lost, a worker that is down must be started or declared lost. An entry is 9 bytes longer. Logs of releases gain the protection with their first write.
A learner that has applied an outdated leader's entries refuses the current one until it gets an image or is emptied.

**Tests.** `former_voter_test.cc`, with three and five voters; the scenarios `reunite_empty_voters` and `reunite_old_voters`; `test_former_voters_with_empty_disks_wait_for_the_current_ones`.

**Review.** A model that had not written it checked what remains. Former voters that reach no other node look like a cluster after a power loss, so that election cannot be prevented. But the outage is not proved necessary while the current voters run.
The first rejection omits a wait with a timeout: recovery could ask the possible voters for a second, as a new primary waits for the workers, and follow a later configuration if one answers.

## Running voters

That wait was then built, in the other direction. Asking all possible voters would start a Raft member, and leave a log, on every worker after each restart of the cluster. Instead a voter without a leader keeps connections to the configured
coordinators, as a leader already does. A member that recovers without a majority of recovered voters takes at least 0.5 s, and asks each member that connects meanwhile.

The first version still forked. The former voters learned the later configuration and waited for it, but a member whose log is behind repeats its recovery before each election, which forgets the earlier answers. The former voters then
answered each other first. A repetition that forgets other voters now waits again.

**Cost.** A restart of the cluster, or of most voters, takes up to 0.5 s longer. The restart of one voter does not.

**What remains.** The outage, if no current voter runs within that time, as when the coordinators start before the workers. The election cannot be prevented then without waiting for every worker: the former voters are in the same state as
after a power loss in which a worker died. The outage could still end by itself, if coordinators that have served nothing since their start discarded their logs for a current voter's. That was not built.

**Tests.** `test_former_voters_with_old_disks_find_a_running_voter`. `test_former_voters_with_old_disks_follow_voters_that_start_later` is expected to fail.

**The wait for later voters hid a mutation.** `deliver_committed_decisions` was caught in 13 of 80 seeds before it, and in none of 300 afterwards. Its scenario restarts all coordinators, and in the added 0.5 s the simulated network presumably
retransmitted the decision that the follower must lack. The scenario now keeps that link cut for 2 s more, and 6 of 40 seeds catch the mutation.
