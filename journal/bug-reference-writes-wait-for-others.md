# H30: reference writes wait for readers, dumps and unrelated transactions

**Found by** three models, which tested concurrent transactions, backups and the known limits independently.

| symptom | cause | state |
|---|---|---|
| A delete of a reference key waited for, or aborted, every open transaction of the co-location group. | Its fence could not tell which tables a transaction had written. | Fixed. Each write names its table, and the fence skips transactions that wrote neither a referencing table nor one that cascades to it. |
| An update of a referenced key with `ON UPDATE CASCADE` waits for readers of the reference table. | It takes the exclusive table lock, so that no statement sees new keys on shards before the reference rows. | Open. |
| A transaction that writes a reference table, and writes or locks shard rows, waits for a dump. | Its commit takes the exclusive locks of a schema change, and a `REPEATABLE READ` transaction keeps its table locks. | Open. It needs a lock that excludes only statements without a transaction snapshot. |

A cascade that finds references still locks those shards whole, and so waits for all their transactions.

**Test.** `test_a_reference_delete_does_not_wait_for_writers_of_other_tables` in `tests/cluster/test_lock_progress.py` fails with 0.4.0.
