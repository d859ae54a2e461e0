# D51: Both disks of a shard are rolled back, and the coordinators restart too (a limit)

Known from the project's own limits, and reproduced by a model. It is open.

A write with two active placements is stored on those two disks, and its positions are in a coordinator's memory ([D27](follower-rollback-is-undetected.md)).
Raft stores them within about a second. Take two histories. In the first, the write is acknowledged, all nodes stop before Raft has stored a position, and both
disks return to the moment before the write. In the second, all nodes stop at that moment, and the write is never sent. Every disk then has the same bytes in both.
So a rule that serves after a power loss, the second history, also serves in the first.

Only a sync on a third disk before each acknowledgment tells them apart. A sole placement pays that already.

**Failed attempt.** Every write was made to wait like a sole placement's, until Raft had stored its leader's position. The test still lost the write. By reading, the
leader is then distrusted, and its follower, whose position was not stored, takes over. With 16 connections on an overloaded machine, three alternating runs fell from
4,768, 5,143 and 6,104 operations/s to 3,791, 3,742 and 3,790.

**Second attempt, not kept.** Besides that, a follower held each acknowledgment until Raft had stored its own position (a queue in `PeerNetwork::SendAppendResult`). The test then passed in three of three runs,
and so did the simulator's seeds. But the write is lost all the same: the shard only refuses until an operator accepts that. A snapshot of the whole cluster rolls the third disk back too, and no rule detects that.
And every write of a healthy cluster then depends on the primary. One connection, three alternating runs on an overloaded machine:

| | without | with |
|---|---|---|
| median write, ms | 2.3, 2.2, 2.7 | 7.4, 8.0, 8.0 |
| longest write when the primary is paused, ms | 13, 17, 13 | 660, 662, 689 |
| the same when two voters pause for 1 s, ms | 17, 12, 13 | 1,006, 1,016, 1,012 |

So an ordinary fault of the primary would stall all shards, to report a loss that needs two disks to undo their syncs. We judged that the worse bug.

**Expected to fail.** `test_a_rollback_of_both_disks_is_detected_after_a_full_restart` in
`tests/cluster/test_open_fault_issues.py`.

**Review.** A model that had not written it checked the argument. It holds for this write path, and for every design only if all disks that hold the position are rolled back: the second attempt detected the case of two.
Both attempts use Raft as the third disk. The acknowledging coordinator's own disk would need no primary, and still add a sync to each write. It would not help while that coordinator is cut off. That was not tried.
