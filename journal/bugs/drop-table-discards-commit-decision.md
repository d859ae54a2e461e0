# D6: `DROP TABLE` discarded commit decisions

**Found by** two models, which tested concurrent transactions and schema changes independently.

**Symptom.** A transaction moved rows from `staging` to `parcels` and was acknowledged. One machine crashed, and `staging` was
dropped. A third of the rows then vanished from `parcels`. A paused coordinator had the same effect.

**Cause.** The decision of a two-phase commit exists only on its deciding shard. Dropping the last table of a co-location
group erased its shards at once. A prepared participant then asked a shard that no longer existed, and took the
empty answer for an abort.

**Fix.** Such a group is now only marked `is_dropped`. `DroppedGroupCollector`, on the primary, erases it once each of its
shards reports neither a decision nor an open transaction. The answer for an erased shard is then true, for `RESOLVE` and
`GET_DECISION` alike. If one of the shards is unavailable, the collector instead asks all other shards whether they have a prepared
transaction that the group decides. So dropping a table still gets rid of shards that have lost both placements.

| alternative | why not |
|---|---|
| An error for a shard that does not exist | The participant would stay prepared forever, and a repeated delivery must succeed. |
| `DROP TABLE` waits for the decisions | It would need workers, and would race with a paused coordinator's `COMMIT`. |
| A pending operation keeps the group | While one exists, no migration is deferred, and one that cannot end stops the recovery of the others. |

The second way of asking first left a gap. A coordinator could pause before its `PREPARE` for the whole drop, and then commit on a deciding shard whose
two workers it reached while the primary reached neither. Such a transaction is already open on its other shards, so the collector now also waits until
each transaction that was open at its first search has ended or been prepared. We did not reproduce the partial commit itself:
`test_an_unavailable_dropped_shard_outlasts_a_transaction_that_it_may_decide` checks that the shard stays.

**Cost.** A dropped table's disk space returns after a round trip and a Raft entry, or after up to 10 minutes if a silent coordinator
has an open transaction there. The system views list such shards only while they are unavailable.

**Tests.** `test_a_dropped_shard_keeps_its_commit_decision` in `tests/cluster/test_dropped_groups.py` lost the write with
0.4.0. The simulator's scenario `drop_deciding_shard` catches the removal of the rule `dropped_shards_keep_decisions`.
