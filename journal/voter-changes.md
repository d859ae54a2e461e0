# Voters that replace themselves, and coordinators that do not vote

## Problem

A restarted member must hear from both others before it votes ([raft.md](raft.md)). With one
coordinator dead, restarting another was a total outage until an operator waived the dead one, and the
waiver could lose entries. The number of coordinators was also fixed, and all of them voted.

## Changing voters

These options were compared on paper. Only the last was built.

| option | verdict |
|---|---|
| Shrink to the two survivors. | Two voters tolerate no further failure. |
| Add one voter, then remove one. | With a dead voter, four voters need all three live ones. If the new one fails then, nothing commits, its removal included. |
| Joint consensus in two entries. | The survivors are a majority of both sets, so the new voter may fail. But it is unsafe with lost disks, see below. |
| Joint consensus between two entries that only list members. | Chosen. It takes four commits. |

Recovery must hear every member that might still count a forgotten vote or acknowledgment. With two
entries it misses two of them:

- Only the leader and the new voter hold the joint entry. The leader votes for the new voter and loses
  its disk. No old voter knows of the candidate, so the leader can vote again in that term.
- One member holds the final entry, uncommitted. The outgoing voter can still win under the joint one,
  but is no longer listed. `ForgetVoteForOutgoingVoter` gets two leaders in one term this way.

So ANNOUNCED lists the new voters before they vote, and SWITCHED lists the old ones until STABLE proves
that it committed. Having that proof in the log also lets all nodes restart without the dead voter,
although the commit index is not stored. Forbidding a new voter to campaign under the joint entry would
fix the first case too, but then it can have the longest log and block every election.

For the same reason a non-voter gets only committed entries, and an outgoing leader transfers its role
before SWITCHED instead of leading from outside the configuration.

## Recovery

The replacement starts with recovery like any member, and cannot wait for the dead voter. It finishes
once a quorum of members with intact logs reports a configuration that does not list it.

A recovering member now follows the leader, with acknowledgments that do not count. It therefore learns
later configurations, and its coordinator serves as soon as the others have a quorum.

**Wrong guess.** The first version took the highest position from all answers. The random test then
found no leader after healing in 2 of 5,000 seeds (132 with four members, 2478 with five). An incoming
voter had received uncommitted entries but not the joint entry, and the leader had lost its disk. The
voters waited for a log as long as that of a member that could not campaign. Positions now count only
from members that vote in their own configuration. 20,000 seeds of each size then passed.

**Wrong guess.** Removing coordinators down to one looked safe, because two workers then vote. A process
test emptied that coordinator's disk, and its tables were gone: its setting listed only itself, so it
started a new cluster. Removal now keeps two coordinators. Members whose settings differ also refuse
to start a cluster together, or two added coordinators could do so with an empty third.

Each of the seven new rules has a script in `membership_test.cc` that shows a violation without it. The
simulator did not catch `raft_recovers_configuration` with an empty disk, because the comparison of
settings covers that case too. It does with an old disk.

## Workers as voters

Members are identified by name, so a new coordinator needs no id before it can talk. A worker runs the
coordinators' `RaftMember`, with the state machine, which compaction and the choice of voters need. It
runs on the copy loop, so restoring an image delays no query. That loop has a low priority, which slows
commits only while a second voter is down.

The timeout of 10 s is longer than a restart, and leaves time for a second candidate within 30 s.

## Learners

A renewal is a Raft entry that goes to every coordinator, so messages grow with the square of their
number: 64 coordinators would commit 170 entries a second. Learners' renewals therefore share one entry
per 25 ms tick. The unbatched version was calculated, not measured.

Three alternating runs of 200 statements on the primary. All processes shared one disk and a 32-core
machine with a load average of 24 to 42 from other work.

| | 3 coordinators | 64 coordinators |
|---|---|---|
| first `nextval` of a sequence (one commit), median | 3.4, 3.8, 3.6 ms | 4.4, 3.9, 4.1 ms |
| the same, p99 | 5.5, 6.1, 5.1 ms | 11.6, 10.0, 12.0 ms |
| reference write, which waits for every coordinator, median | 6.4, 8.3, 6.1 ms | 16.0, 17.2, 17.4 ms |
| primary's control loop while idle, share of a core | 2, 2, 2% | 18, 19, 15% |
