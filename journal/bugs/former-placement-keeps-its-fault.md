# A former placement whose disk had been full never took over

**Found by** a model that tested the core. Another program filled a follower's disk for a moment. When the leader was lost 5 s later, the shard stayed unavailable beside a running witness.
The runbook's `accept_data_loss` then lost 2 of 205 acknowledged rows. A restart of the follower's worker would have helped, but nothing said so.

**Cause.** A takeover needs a placement without a fault, and only a repair from the leader cleared that of an inactive one.

**Fix.** Once the leader is lost, a former placement clears a lack of space or an I/O error every 100 ms, as a sole leader does. Damage and unreadable pages still stop it.
`accept_data_loss` now [fetches the witness's entries](declared-loss-discards-witness-log.md) too.
A tester of that fix, a model, called it while the disk was still full. The fetch gave up at its first fault, and the writes were lost. It now waits for space, also in a restore.

**Test.** `test_a_former_placement_takes_over_after_its_disk_was_full`.

**Limit.** That wait ends once the witness is marked down, or a lost witness would stop the shard for good. So a pause of 6 s while the disk was full lost the witness's writes, as a later tester, a model, showed.
