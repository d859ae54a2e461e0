# D51: Both disks of a shard are rolled back, and the coordinators restart too (open)

Known from the project's own limits, and reproduced by a model. It is open.

A write with two active placements is stored on those two disks, and its positions are in a coordinator's memory ([D27](bug-follower-rollback-is-undetected.md)).
Raft stores them within about a second. Take two histories. In the first, the write is acknowledged, all nodes stop before Raft has stored a position, and both
disks return to the moment before the write. In the second, all nodes stop at that moment, and the write is never sent. Every disk then has the same bytes in both.
So a rule that serves after a power loss, the second history, also serves in the first.

Only a sync on a third disk before each acknowledgment tells them apart. A sole placement pays that already.

**Failed attempt.** Every write was made to wait like a sole placement's, until Raft had stored its leader's position. The test still lost the write. By reading, the
leader is then distrusted, and its follower, whose position was not stored, takes over. With 16 connections on an overloaded machine, three alternating runs fell from
4,768, 5,143 and 6,104 operations/s to 3,791, 3,742 and 3,790. Waiting for the follower's position too was not tried. It would detect the loss, but not bring the write back.

**Expected to fail.** `test_a_rollback_of_both_disks_is_detected_after_a_full_restart` in
`tests/cluster/test_open_fault_issues.py`.
