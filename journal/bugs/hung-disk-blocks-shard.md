# H8: a hung disk blocks a shard without a failover

**Found by:** models that tested storage and followed up leads.

**How it showed.** A leader whose log sync hung kept its shards where heartbeats could not suspect it. A follower whose replay hung
stopped the shard's writes after 4,096 entries. A leader whose page read hung had the same effect on its reads.

**Cause.** Only a leader timed its peer out, and only on acknowledgments. Nothing watched reads.

**Fix.** A worker reports to the primary that its disk has stalled once one log sync or one read has been in progress for 3 s. Its peers
then remove it as they remove an [unreachable leader](leader-without-coordinators.md), after a test of their own disk, and it gets no placement.

The first plan was to time out a backlog that does not shrink. But the replay of one mass write looks the same from outside, and
the plan missed a leader's reads. So the evidence is the system call itself: `ReadMonitor` sees each `pread` in progress, except in the backup
directory. It ignores a thread that is runnable, since a starved thread of low priority says nothing about the disk.

**Cost.** Two atomic operations for each read that may block. One hung read removes all of the worker's placements that have a healthy peer.

**Checkpoints.** A write or sync of a shard file that hung while the log's syncs returned was at first not detected, so the worker kept its placements and could never trim its log.
Every `pwrite`, `fdatasync` and directory sync is now watched too. They may take seconds on a healthy, busy disk, so they get four stall timeouts, 12 s by default.
Test: `test_leader_with_a_hung_checkpoint_is_replaced_and_rejoins`.

**A hung call that wakes up.** That test once saw no failover in 150 s. One sample that found the thread runnable restarted the call's time, and 12 s take 27 samples, or 270 on an overloaded machine.
The test's hung `pwrite` polls every 10 ms, as kernel code that retries does, so a busy machine often has it waiting for a core. The time of the other samples now accumulates.
The cause was found by reading; the failed run's logs were gone. Test: `ReadMonitorTest.AHungCallThatWakesUpKeepsItsTime`.

**Not covered.** Calls that open, allocate, rename, truncate or remove a file. Freeing a large file has no bound on a healthy disk.

**Test.** `tests/cluster/test_stalled_nodes.py`: `test_leader_with_a_hung_log_is_replaced_and_rejoins`,
`test_follower_with_a_hung_replay_is_removed`, `test_leader_with_a_hung_read_is_replaced` and
`test_stall_of_both_disks_shows_as_unavailable_and_removes_no_placement`. Both original scripts pass.
