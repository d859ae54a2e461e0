# H30: reference writes wait for readers, dumps and unrelated transactions

**Found by** three models, which tested concurrent transactions, backups and the known limits independently.

| symptom | cause | state |
|---|---|---|
| A delete of a reference key waited for, or aborted, every open transaction of the co-location group. | Its fence could not tell which tables a transaction had written. | Fixed. Each write names its table, and the fence skips transactions that wrote neither a referencing table nor one that cascades to it. |
| An update of a referenced key with `ON UPDATE CASCADE` waited for readers of the reference table. | It takes the exclusive table lock, so that no statement sees new keys on shards before the reference rows. | Fixed. A running statement reads one snapshot, so the lock now only stops new ones, from just before the cascade's commit. |
| A transaction that wrote a reference table, and wrote or locked shard rows, waited for a dump. | Its commit took the exclusive locks of a schema change, and a dump keeps its table locks. | Fixed. |

A transaction snapshot already includes such a commit wholly or not at all. So a lock that only changes rows (`LockPurpose::kRows`)
does not count the holders that have one.

A cascade that finds references still locks those shards whole, and so first waits for all transactions of their group. Our first
version left that wait to the locking itself. A model that tested the fix found that the cascade then held some shards meanwhile, and
deadlocked (`test_a_cascade_holds_no_shard_while_it_waits_for_an_earlier_transaction`).

**Tests.** `test_a_reference_delete_does_not_wait_for_writers_of_other_tables` in `tests/cluster/test_lock_progress.py` fails with 0.4.0.
So do two cases of `test_a_reference_write_does_not_wait_for_a_repeatable_read_transaction` in
`tests/cluster/test_reference_visibility.py`. The third guards against a wait that
[another fix](row-lock-released-before-reference-write.md) had introduced.

The second symptom's test is `test_an_update_of_a_referenced_key_does_not_wait_for_a_running_query` in `tests/cluster/test_lock_progress.py`.

A mixed transaction that removes a key locks the referencing tables only for rows too, and a `REPEATABLE READ` transaction that already holds them goes on
reading. A later change of their definitions upgrades the lock, and then waits for the dump. `tests/cluster/test_key_removal_locks.py` has both cases.

**Review.** A model that did not write the change found the black-box workload stricter with `deferred_children` back in the lists' group,
and accepted the expected failure's new marker, which keeps its timeout.
