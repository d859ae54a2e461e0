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

**What remains.** By reading: the exception admits a forgotten process at a member that never answered it. That needs both other voters to restart beside the older process, and then a change of voters, or a newer process that had recovered without that member.

**Cost.** One more round trip in a voter's recovery, and two if all restart together.

**Tests.** `RaftTest.SupersededProcessOfVoterFormsNoQuorum`, `RestartedVotersAcceptOneProcessOfTheThird`, `RecoveryRepeatsRequestsAfterLearningOfNewerProcess` and `AddedVoterRefusesSupersededProcess`. Each was seen to fail without its rule.

The changed timing left no seed among 3,000 that shows the rule `raft_commits_own_term`, so a script now shows it. The script for `raft_confirms_non_member` now lets a peer hear one recovery request, because the first rule above also stopped its split.
