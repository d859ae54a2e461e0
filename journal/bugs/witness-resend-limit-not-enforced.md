# A running leader did not enforce the documented limit of 2 MiB on a new witness's earlier entries

**Found by** a model whose test wrote 3 MiB before a witness's replacement, and expected a gap in the new witness's log. There was none.

**Cause.** `Replicator::ConfigureWitness` compared the growth of `ShardLog::appended_bytes_` with the limit, but nothing increased that counter.

**What bounds the resend**, by reading. A leader that saw the removal of its last peer sends every entry since then, as long as its log has them all and can read them.
So the bound is the worker's `log_retention_bytes`, 1 GiB by default for all its shards together, plus entries that still await a checkpoint or are pinned. After a trim the witness starts at the last committed entry.
A restarted leader does not know the start, and sends the last 2 MiB. `kMaxWitnessResendBytes` stays for that case.

**Fix.** The counter and the comparison are removed, and the documentation states these bounds. The behavior is unchanged, so there is no new test.

**Rejected by reasoning.** Enforcing the limit would shorten a new witness's log, so a former placement could not take over in cases where it now can.

**Still open.** The shard's commits wait for the whole resend, whose duration was not measured.
