# D51: Both disks of a shard are rolled back, and the coordinators restart too (open)

Known from the project's own limits, and reproduced by a model. It is open.

A write with two active placements is stored on those two disks, and its positions are in a coordinator's memory ([D27](bug-follower-rollback-is-undetected.md)).
Raft stores them within about a second. Take two histories. In the first, the write is acknowledged, all nodes stop before Raft has stored a position, and both
disks return to the moment before the write. In the second, all nodes stop at that moment, and the write is never sent. Every disk then has the same bytes in both.
So a rule that serves after a power loss, the second history, also serves in the first.

Only a sync on a third disk before each acknowledgment tells them apart. A sole placement pays that already. For every write it would put Raft on the hot
path, which the design excludes, so we did not try it.

**Expected to fail.** `test_a_rollback_of_both_disks_is_detected_after_a_full_restart` in
`tests/cluster/test_open_fault_issues.py`.
