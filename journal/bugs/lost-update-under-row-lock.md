# D1: updates under `FOR UPDATE` were lost

**Found by** a model that audited a cluster's recorded history independently.

**Symptom.** Sessions locked a row on one shard, read a balance on another, and wrote it back plus one. Between 0.6 and 14% of the
acknowledged commits were lost, with no fault. A session could also see a transaction's write of one row, and miss its
write of another row in the next statement.

**Cause.** The deciding shard releases its locks and shows its rows at the decision. The other shards stay prepared until
`COMMIT_PREPARED` arrives. Only reads with a snapshot looked at prepared transactions, and a statement that is one request
has no snapshot. So the next lock holder read the row from before the previous holder's commit.

**Fix.** Every read passes `SnapshotResolver::AwaitDecidedCommits`. If it covers a transaction that was prepared with writes
before the read arrived, the leader sends `GET_DECISION`. An answer of "no decision" to a question that followed the read's
arrival lets the read go on, with a proof of its own. After "committed" it waits for the commit on its shard.

Waiting for every prepared holder would be simpler. But a read would then wait 1.2 to 3 s for a dead coordinator's undecided
transaction, and for as long as any other participant is unavailable.

| other place with the same gap | change |
|---|---|
| Reads inside a transaction that has written the shard, and reads on the frozen commit | They pass the same check. |
| A `COMMIT_PREPARED` of over 8 MiB stayed hidden behind the frozen commit after its transaction had ended | It is no longer hidden. |
| The resolver could deliver a decision while the deciding shard still hid its own rows | It waits until they are visible. |
| A read of a recovered transaction's keys waited for the resolver's timeout, without a limit | It asks too. |

The last three come from reading, and have no test of their own.

**Cost.** A read of a key in the middle of a two-phase commit takes one more round trip. Reads of the locked keys wait while
a shard applies a large decided transaction; 0.4.0 answered them with the old rows. If the deciding shard is unavailable, such
reads fail with `40001` after `request_timeout_ms`.

**Tests.** `tests/cluster/test_prepared_transactions.py` pauses the coordinator after the decision.
`test_the_next_lock_holder_reads_the_previous_holder_s_write` and
`test_a_read_fails_while_the_outcome_of_a_prepared_write_is_unavailable` read the old balance with 0.4.0.

Neither checker had a write that depended on an earlier statement's read. Both now read a list and write it back under the
lock of another shard's row. With 0.4.0, 20 s of the black-box load lost 57 of 1,558 appends to a distributed list and 5 of 50
to a reference list. The simulator's scenario `contend_for_row_lock` catches the removal of `reads_wait_for_decided`.

**Review.** A model that did not write the change accepted the wait for readiness in `restart_with_pause`, which precedes the transactions
and changes no timeout or assertion.
