# A graceful stop after a mass write stopped the shard (open)

**Found by** a model that checked clients' histories independently. **Partly fixed.**

**Symptom.** SIGTERM to a leader just after an `UPDATE` of 1,000,000 rows held the shard's reads for 4 to 5 s, and for 49 s after
6,000,000 rows.

**Cause.** A new leader serves nothing until it has replayed its log. A stopping leader waited only 1 s for that replay.

**Fix.** It now serves on for up to `shutdown_timeout_ms` less 3 s.

**What remains.** A longer replay, or a crash, still stops the shard until the replay ends. Closing that means acknowledging a mass
write only after the follower has replayed it, or serving during the replay.
After an `INSERT` of 1,000,000 indexed rows and a SIGKILL, a read waited 4.9 s on a busy machine, as long as the write had taken.
A first prototype that held each response until the follower had replayed it hung. A second one kept the write hidden until then, in
`Leader::PollScheduler`, and worked. With an `UPDATE` of 300,000 indexed rows on a busy machine:

| | the write | a read after the leader's crash |
|---|---|---|
| without the wait, four runs | 2.2 to 3.1 s | 1.8 to 3.1 s |
| with it, and a crash after the answer, one run | 5.3 s | 0.2 s |
| with it, and a crash during the wait, one run | 6.7 s | 2.2 s |

It is not merged. The window is as long as before and only precedes the answer, so the test would pass with the bug still there. And every
mass write would hold its shard's other writes twice as long. Serving during the replay needs the write's keys, which the follower knows only
after it.

A third prototype served during the replay without those keys. It kept the write hidden until the follower had replayed it, as the second did. A write that a promoted follower is still replaying has then been seen by nobody,
so the follower froze its last commit before the replay, and was to serve reads from that. With an `INSERT` of 500,000 indexed rows on a busy machine:

| | the write | a read, and a write, after the leader's crash |
|---|---|---|
| without it, a crash after the answer, two runs | 3.2 and 3.6 s | 2.1 and 2.2 s |
| with it, a crash after the answer, two runs | 6.6 and 7.1 s | 0.02 to 0.03 s |
| with it, a crash during the replay, three runs | 4.4 to 7.0 s | 1.4 to 2.6 s |

It failed. In the run that logged this, the new leader had the frozen commit, but owed its epoch's mark. It answers nothing before that entry has committed, and can log it only after the replay. Writes would
wait in any case, and every mass write took twice as long.

Two more designs were compared on paper, and neither was built:

| design | obstacle |
|---|---|
| Serve reads of unchanged keys from the last commit | The mass write would carry a filter of its keys, and each later entry its own keys. Such a read would also precede the epoch's mark, the prepared transactions and the inherited commit time, all of which need the replayed state. Writes would still wait, and fill the clients' pools. |
| Replay a promoted shard before the worker's followers | A mass write is one job, which is already queued or running at the promotion. The gain is at most half, and nothing for one shard. |

The replay no longer shares its threads [with reports](reports-take-the-threads-of-writes.md).

**Test.** The unit test `HandoverTest.UrgentHandoverAwaitsTheReplayForMostOfTheShutdownTimeout`. It sets a new input, so it cannot
run on 0.4.0.

**Expected to fail.** `test_a_new_leader_serves_an_unchanged_row_right_after_a_mass_write` in `tests/cluster/test_open_failover_issues.py`. It may pass on a fast machine.
