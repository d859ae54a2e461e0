# A graceful stop after a mass write stopped the shard

**Found by** a model that checked clients' histories independently. **Partly fixed.**

**Symptom.** SIGTERM to a leader just after an `UPDATE` of 1,000,000 rows held the shard's reads for 4 to 5 s, and for 49 s after
6,000,000 rows.

**Cause.** A new leader serves nothing until it has replayed its log. A stopping leader waited only 1 s for that replay.

**Fix.** It now serves on for up to `shutdown_timeout_ms` less 3 s.

**What remains.** A longer replay, or a crash, still stops the shard until the replay ends. Closing that means acknowledging a mass
write only after the follower has replayed it, or serving during the replay.
After an `INSERT` of 1,000,000 indexed rows and a SIGKILL, a read waited 4.9 s on a busy machine, as long as the write had taken.
A prototype that held each response until the follower had replayed it hung, and was not debugged. The second way was not tried.

**Test.** The unit test `HandoverTest.UrgentHandoverAwaitsTheReplayForMostOfTheShutdownTimeout`. It sets a new input, so it cannot
run on 0.4.0.

**Expected to fail.** `test_a_new_leader_serves_an_unchanged_row_right_after_a_mass_write` in `tests/cluster/test_open_failover_issues.py`. It may pass on a fast machine.
