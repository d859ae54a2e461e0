# `accept_data_loss` lost a witness's writes if that witness was down for a moment

**Found by** a model that read the documents. The former placement's disk was full, so it could not append the witness's entries yet. The call's report said that the witness adds them.
The witness was then paused until the primary marked it down, and resumed. Once there was space, the shard served without those writes.

**Cause.** `Placement::FetchWitnessLog` treated a witness that was down like one that had restarted, and began the salvage, which cannot be undone.

**Fix.** The metadata keeps the witness only if it is up when the loss is accepted. The placement then waits for it until it has restarted, and `unavailable_reason` says so. A second call, while the witness is down, discards it.

**Rejected by reasoning.** A timeout would only move the window.

**Cost.** If the witness is lost for good between the call and the fetch, the operator must call again.

`restore_shard` had [the same mistake](restore-skips-witness-that-is-down.md).

**Test.** `test_an_accepted_loss_waits_for_a_witness_that_goes_down`.
