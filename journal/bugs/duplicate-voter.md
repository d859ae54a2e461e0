# D33: two processes of one voter's name gave two primaries

Found by a model that followed the other testers' leads independently.

**How it showed.** A replaced coordinator's old machine booted. A partition put one process on each side, and both sides acknowledged writes.

**Cause.** Raft knew a voter only by name.

**Fix.** Each message has its process's incarnation. Members ignore all but the highest that they know, and tell the sender, which picks a higher one and recovers again. Recovery needs every member, so one process is accepted by all before it counts. A restarted member learns the incarnations from its peers. A disk id would not have helped with a cloned disk.

**A second split.** Incarnations are in memory. If both other voters restarted while they reached only the superseded process, they accepted it. One of them could then accept the newer process at its first message, while the other kept the older one. A voter that was added later had the same gap. Three rules close it:

- A recovered member accepts a higher incarnation only from a recovery request, or from a member's list. Any other message makes its sender recover again, unless that member has never answered it; the sender then only announces itself.
- A recovery request lists the incarnations that its sender knows. An answer counts only if it names the same ones, and a newly learned one voids the earlier answers.
- The leader sends its list with each configuration.

Storing the incarnations was rejected: a disk may be old, and a hung one would have blocked the peers' recovery.

**Failed attempt.** Answers at first listed only the members of the sender's configuration. Two members with different configurations then never agreed, and seed 113 of the five-member random test made no progress.

**A regression.** The first rule at first had no exception. A replaced voter that returned without a restart had missed the members' later starts, and made them recover again and again: 2 of about 7,000 random runs made no progress. A voter that had recovered from one peer could likewise lose its vote in the next election. `ReplacedVoterMakesNoMemberRecoverAgain` and `CleanlyRestartedVoterElectsLeaderWithThePeerThatMissedItsStart` show both. Afterwards 28,800 random runs, with three to five members, were safe and made progress.

**A random test.** `StaysSafeWithTwoProcessesOfOneMember` switches between two processes of one member, beside the other faults. It broke safety in 11 of 9,000 runs. The traces showed four causes:

- A vote for one process reached the other. Messages now name the recipient's incarnation.
- A node forgot the process that it had answered, because the configuration that adds it had not arrived. It now keeps the incarnation of each recovery request.
- A member that was recovering again, or had read a list, accepted a process that had not asked it. Only a recovery request now replaces the accepted process.
- A replaced process confirmed a disk with an old [stop notice](second-voter-restart-stops-cluster.md). A disk that is ahead of the notice now voids it.

**A run that wrote nothing** left the disk at that notice too. `metadata.log` now counts its starts, and a notice confirms only the next one (`StopNoticeConfirmsNothingAfterProcessThatStoredNoEntry`).
We had rejected such a mark, guessing that a hung disk would then block the peers' recovery. But each start already rewrites and syncs the file before its first message, so it adds no wait.
A model that tried to break this found that a start that failed on a busy port used up the notice. A coordinator now opens its log last (`test_a_failed_start_does_not_end_a_clean_restart`).

**What remains.** If the disk was rolled back to exactly that stop, the voter and the replaced process form a majority. Take a second history, in which the voter restarts cleanly for the first time while the third is down.
Both nodes have the same disk, memory and messages in both, so a rule that serves in the second splits in the first. Refusing both means to remove stop notices. H40 would then return for a plain restart,
while this case needs two processes of one name, a partition and a restored disk.

**The last fix (D60).** Stop notices are removed, since a wait is better than a split. Accepting a notice only after the other voters have answered would have made it useless.
The start counter and the announcements after a skipped member went with them. A clean restart beside a dead voter waits again, unless that voter was replaced, which takes about 10 s.
Tests: `test_voter_restarts.py` and `RolledBackVoterFormsNoQuorumWithReplacedProcess`.

**A third split.** Both other voters restarted and accepted the earlier process, and a voter was added. The later process had never asked that voter, so it only announced itself,
and then elected it without committed entries. A member that has never heard of a process now names the end of its log, and the process recovers again if that is beyond
what its recovery saw. A former voter's log ends earlier. Test: the script of `raft_recovers_for_added_voter`.

**Cost.** One more round trip in a voter's recovery, and two if all restart together.

**Tests.** `RaftTest.SupersededProcessOfVoterFormsNoQuorum`, `RestartedVotersAcceptOneProcessOfTheThird`, `RecoveryRepeatsRequestsAfterLearningOfNewerProcess` and `AddedVoterRefusesSupersededProcess`. Each was seen to fail without its rule.

The changed timing left no seed among 3,000 that shows the rule `raft_commits_own_term`, so a script now shows it. The script for `raft_confirms_non_member` now lets a peer hear one recovery request, because the first rule above also stopped its split.
