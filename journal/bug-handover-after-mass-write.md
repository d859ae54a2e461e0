# A graceful stop after a mass write stopped the shard

**Found by** a model that checked clients' histories independently. **Partly fixed.**

**Symptom.** SIGTERM to a leader just after an `UPDATE` of 1,000,000 rows held the shard's reads for 4 to 5 s, and for 49 s after
6,000,000 rows.

**Cause.** A new leader serves nothing until it has replayed its log. A stopping leader waited only 1 s for that replay.

**Fix.** It now serves on for up to `shutdown_timeout_ms` less 3 s.

**What remains.** A longer replay, or a crash, still stops the shard until the replay ends. Closing that means acknowledging a mass
write only after the follower has replayed it, or serving during the replay. We tried neither.

**Test.** The unit test `HandoverTest.UrgentHandoverAwaitsTheReplayForMostOfTheShutdownTimeout`. It sets a new input, so it cannot
run on 0.4.0.

What remains has no expected-failure test. The read is right in the end, so only its delay shows the bug, and that depends on the
machine. A fault that stops the replay shows [a hung disk](bug-hung-disk-blocks-shard.md) instead.
