# D35: restoring a deciding shard aborted an acknowledged transaction on intact shards

**Found by** a model that followed other testers' leads.

**Symptom.** Right after a commit over 13 shards, the deciding shard's two workers and the coordinator were killed. After
`restore_shard`, about 70 of 240 acknowledged rows were also missing from shards that had kept an intact placement.

**Cause.** Participants answered `COMMIT_PREPARED` before their sync, so a surviving follower had only the `PREPARE`. The only
durable record of the outcome was on the deciding shard, and its restored copy answered "aborted".

**Fix.** The client is acknowledged only once every participant's commit is durable. A transaction that is still prepared
somewhere has therefore not been acknowledged. The two rules that protected reads from an unsynced commit had nothing left to
protect, and were removed with their mutations.

A transaction whose outcome was unknown to its client can still end up on only some shards if its deciding shard is lost, because nobody
else has the decision. The reports of `restore_shard` and `accept_data_loss` now name the shards that have such transactions prepared.

**Cost.** A third sync in each two-phase commit. [Removing it](../multi-shard-writes.md) had raised one client from about 380 to
about 580 updates per second, and 32 clients from 8,000 to 10,000. We did not measure it again.

**Test.** `test_an_acknowledged_commit_does_not_depend_on_its_deciding_shard` in `tests/cluster/test_prepared_transactions.py`
timed out with 0.4.0.

**Review.** A model that did not write the change accepted the removal of the two mutations, and of the second `COMMIT_PREPARED` from two unit
tests. That code is gone, the first `COMMIT_PREPARED` is now the durable one, and no check of clients' results was eased.
