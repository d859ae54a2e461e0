# A sole placement that restarts can stall, and replace its healthy witness (open)

**Found by** a model that reviewed the [previous witness](replaced-witness-discards-its-log.md). With over 2 MiB of log since its checkpoint, the restarted leader's first write took 15 s, five failure timeouts, instead of 0.03 s. No write was lost.

**Cause.** The leader resends entries that the witness already has. The witness answers only once, since its durable LSN does not advance. So the leader's unacknowledged bytes stay at their limit, and it never sends its epoch's mark.

**Attempt.** Raising a witness's `sent_lsn` to its `durable_lsn` in `Replicator::HandleResult` cut the stall to 0.05 s, and kept the witness. It was not kept: it skips entries on the witness's word, and has had neither a review nor a simulator run.

**Test.** `test_a_restarted_leader_with_a_long_log_keeps_its_witness` is expected to fail.
