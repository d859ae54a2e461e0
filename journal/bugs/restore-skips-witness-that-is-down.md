# `restore_shard` lost a witness's writes if that witness was down for a moment

**Found by** a model that fixed [the same mistake in `accept_data_loss`](accepted-loss-skips-witness-that-is-down.md). The call's report said that the witness adds the later writes.
The witness was paused, and marked down when the file had been built. The call returned `Done`, and the shard served the backup's rows.

**Cause.** During a restore, `Placement::FetchWitnessLog` treated a witness that was down like one that had restarted. The end of the restore then discarded its log.

**Fix.** The restore's order keeps a witness, current or previous, only if it is up at the call. The worker waits for it until it has restarted, and `unavailable_reason` says so.
A second call, while the witness is down, discards it. An order that the primary redirects to another worker keeps its witnesses.

**Rejected by reasoning.** A timeout would only move the window. Waiting also for a witness that is down at the call would block most restores after a replacement, since a previous witness has usually failed.
Waiting in `restore_cluster` would stop it for a witness that has no writes.

**Cost.** If the witness is lost for good during the restore, the operator must call again, and the file is built again. Until then other restores may wait too.
A witness that is down at the call and returns during the build is no longer used. The report says that it is down.

**Still open.** An order with a cut does not wait, because `restore_cluster` shares it. That includes `restore_shard` from the directory that the cluster was restored from.
The call's report is written before the restore, so it still says that the witness adds writes if that witness restarts meanwhile, or a second call discards it.

**Test.** `test_a_restore_waits_for_a_witness_that_goes_down`.
