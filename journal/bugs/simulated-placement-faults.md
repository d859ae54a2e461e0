# A failed schema step makes an undamaged placement faulty

**Found by:** the simulator.

**How it showed.** At 64b3a8f, 26 of the 15,000 seeds from 1200000 failed, and at 8a5854a none of 30,000. 24 had
`placement fault without damage`. We examined three of those: 1200217, 1200234 and 1200857. The other two seeds have
causes of their own: [1212127](restore-fails-at-migrated-commit.md), and [1213380](obsolete-incarnation-blocks-election.md), in which no primary was elected.

**Cause.** `accept_data_loss` brought back a row that had been deleted before an index or a conversion was validated, and
the step divided by zero. The leader took every failed step for a storage fault. Its follower took over and failed alike,
every repair was abandoned, statements waited for their timeout, and the shard showed as available. That was so in 0.4.0 too.
64b3a8f only exposed it: it migrates without a request, and the simulator's clients stop at an accepted loss.

**Fix.** Only a checksum error, an I/O error or exhausted memory is a fault. After any other failure the leader reverts the
migration and keeps its role. Statements get `55000`, or `53100` on a full disk, with the step's error. The shard shows as
unavailable with that reason, and is repaired as usual. A new schema version is tried at once, since it may cancel the step,
and the same one after a second or four times the attempt's duration. A migration without a request goes to the latest
version, for the same reason.

**Failed attempt.** At first a leader with a full disk gave way to a follower with twice its free space. A follower that has not
replayed the migrations yet only looks emptier, so equal disks still faulted placements. `deactivate_placement` moves such a shard.

**What remains.** The shard's other tables are unavailable until the step is cancelled. Skipping it would lose rows or leave a wrong index.

**Tests.** `test_a_schema_step_that_fails_after_a_loss_is_no_fault`. The simulator reports a failed step that no accepted loss or
disk fault explains.

**A flaky test nearby.** `test_accepting_a_loss_skips_only_the_entries_that_cannot_be_replayed` once found one active placement right
after it had seen two. By reading: its damaged leader gives way to the first copy, and is then copied itself. The test now
waits for that second copy.
