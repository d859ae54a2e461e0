# H40: a second voter's restart stops the cluster (no safe fix with three voters)

A documented limit, which a model reproduced independently.

**A crash.** Voter A is dead, and B restarts. Either B's disk is current, or A and B committed an entry and B's disk was then rolled back. All surviving state is the same in both cases, so a rule that serves in the first loses the entry in the second. Commit and recovery quorums would have to share two nodes, which takes four voters. The wait stays. The error names `declare_coordinator_lost` and `lost_coordinator`, and `/health` needs the end of recovery.

**SIGTERM.** That argument fails if a survivor's memory differs. A stopping voter now leaves the group, waits for its last write, and sends its term and last log position to one peer. Its next process needs only that peer's answer, if its log has that position.

The design notes called such a token safe. It is only with three further rules:

- One peer gets it. With two, a second process could recover from A and commit with it, and a third, on the first one's disk, could recover from C.
- The peer gives it to one process, the first that asks.
- No quorum may exist without the voter and that peer, and the token ends when the peer's configuration changes. So every later process needs that peer's answer.

**What remains.** The wait after a crash, after the peer's own restart, and if the peer was the voter that then died.

**Cost.** A stop takes 5 ms longer, and up to 0.5 s with a slow disk.

**Tests.** `test_voter_restarts.py`, `RaftTest.StoppedVoterRecoversFromOnePeer` and `RaftTest.StopNotice*`. `RandomRaftTest` runs each seed a second time with stops. The advisory lock fault test no longer waits for readiness before its second kill.

**Expected to fail.** `test_a_voter_that_restarts_while_another_is_down_serves_again` in
`tests/cluster/test_open_fault_issues.py`.

**Review.** A model that had not made the change checked the argument for a crash, which holds. It kept the wait in `test_worker_that_votes_can_be_declared_lost`: that establishes the declaration's precondition, and the test still requires a recovering voter. `RandomRaftTest` had no stall and no violation in 100,000 seeds, each with three to five members, with and without stops.

**Withdrawn.** Stop notices could [split the cluster](duplicate-voter.md), and were removed with their tests. Their last commit is 7e7f696.

**Second review.** A model that had not written it checked the argument for a crash again, against the removal of stop notices. It holds for three voters, if B stops before A's vote has been replaced.
It does not show that this must take 10 s: an earlier replacement would shorten that interval, and copy the metadata after more restarts. The workers' positions do not help, since they lag the commit.
