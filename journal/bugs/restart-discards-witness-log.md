# A sole placement's restart discarded its witness's log

**Found by** a model that tested the core. The follower was down, and the sole placement restarted once and was later lost. The former placement then could not take over, and 20 acknowledged rows were on no remaining disk.

**Cause.** The restarted placement asked for a new witness. A new appointment discards the log, and the new one began at the leader's file, beyond the former placement's end.

**Fix.** The proposal keeps the appointment if the witness is still running. The witness may have entries that the leader lost with its power, so it truncates to the leader's history, as a follower does.
If it has trimmed the common entry it fails, and is replaced: restarting its log under the old `min_position` would approve a placement that lacks writes.

**Rejected.** Starting a new witness at the removal's position. That needs a field in the metadata, is limited to 2 MiB, and leaves the entries on one disk during the resend.

**A witness that replaced another after such a restart** still started at the leader's file, since only the earlier process knew where the former placement's log ended. So did the witness of a leader that a fault had restarted.
Any earlier committed entry is a valid start, so such a leader now starts each new witness 2 MiB before the end of its log. That needs no field in the metadata. We took it for the limit that applies without a restart, which [was wrong](witness-resend-limit-not-enforced.md).
It costs a resend of up to 2 MiB, for which commits wait, also to a witness that the restart has kept. `test_a_witness_that_follows_a_restart_of_its_leader_gets_the_earlier_writes` times out without it.
It is no safety rule, and has no mutation: without it the takeover finds a gap, and waits.

**Siblings.** `remove_worker` and `drain_worker` released a witness whose log was the only copy of an unavailable shard's writes. They now fail with `55006`.

**Tests.** `test_the_witness_keeps_its_log_when_the_sole_placement_restarts`, `test_the_witness_of_an_unavailable_shard_is_not_removed`, and the simulator's scenario `restart_behind_witness`, which reaches the truncation.
Removing the truncation gave no violation in 60 seeds, so it has no mutation. Probably the leader then replaces the witness, whose log ends after its own.
