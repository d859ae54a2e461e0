# A declared loss of a voter made a running witness discard the only copy of writes

**Found by** a model that tested the core. One rack rebooted, so a shard had one placement and a witness. That placement's rack was destroyed, and the first one returned. The manual then requires
`declare_coordinator_lost`. Afterwards 100 of 150 acknowledged rows were left, although the witness had never restarted.

**Cause.** A new generation removed each shard's witness, because lost metadata may have replaced it. `accept_data_loss` removed it too, and nothing read its log first.

**Fix.** The witness stays until its leader is confirmed. Its `min_position` becomes the start of the generation, which no earlier log reaches, so no placement takes over by itself.
`accept_data_loss` on a former placement keeps the witness, and that placement fetches its entries before the salvage, as a restore does. The call's report names the witness.

**Rejected by reasoning.** An automatic takeover: the lost leader may be the only node that has heard of the witness's removal, and may have gone on alone.

**Cost.** The shard still needs the operator's call. That placement waits for a witness that is up; if it cannot reach it, stop the witness and repeat the call.

**Test.** `test_the_witness_keeps_its_log_through_a_declared_loss`, also with a leader that returns with an empty disk.
