# A subscription lost a row that the source inserted before it deleted the old one

**Found by** a model that tested the connectors. The source had `REPLICA IDENTITY FULL` and a deferrable key or none, and the target a primary key. After `INSERT (1, 'new')` and a delete of `(1, 'old')`, the target had no row, and no error.

**Cause.** Changes are merged by the target's key, which need not be unique at such a source. An insert and a delete became a delete.

**Fix.** For such tables, one query checks that the keys which a batch both inserts and deletes are absent beforehand. Otherwise the changes are applied one by one, and the insert stops the subscription with `23505`, as it would in PostgreSQL.

**Rejected by reasoning.** Comparing the deleted row with the inserted one misses equal duplicates. Never merging the two would apply a queue's changes one by one.

**Tests.** `tests/cluster/test_subscription_duplicates.py`.
