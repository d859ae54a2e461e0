# A drain broke the backup's log chain

**Found by:** a model that tested the operator's tools independently.

**How it showed.** Around a `drain_worker`, 7 to 9 of 20 times could not be restored, with no fault and no error in the status.
With slow images `restore_shard` lost 12 s.

**Cause.** The leadership went from A to B to C within one archive round. B had not yet found A's position, so it archived
nothing, and C's log began at its copy. Last increments were also cut off silently at 32 MiB, for each shard and for each round.

**Fix.** A chain that ends without a position is retired: it goes on searching, and then archives the entries up to its last
commit. A last increment continues until it is whole. A new leader searches eight times before it starts a new chain, also if it
has found nothing yet.

**Attempts and wrong guesses.** Delaying a swap until the leader has a position would let a hung directory block drains. The test
first passed on 0.4.0, because a new worker gets no leadership in its first second.

**Second fix.** A gap remained if the worker exited, or erased the placement's log, before it had archived. A removed placement now keeps its log
until then, unless the disk is nearly full. `drain_worker` and `remove_worker` wait for it, or fail with the backup's error, and a graceful stop waits within
`shutdown_timeout_ms`. A worker that crashes in that interval still leaves a gap, which a restore refuses with `22023`.

**Cost.** A drain or a graceful stop waits for one more archive round.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_quick_changes_of_leader_leave_no_gap`. It is a race; it failed on
0.4.0. The second fix: `test_drain_reports_writes_that_only_its_worker_can_archive`.
