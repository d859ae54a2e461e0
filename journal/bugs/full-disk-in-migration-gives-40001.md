# A migration whose indexes do not fit gets 40001

**Found by** a model that tested clients and limits independently.

**How it showed.** One transaction loaded 36 MB and created 12 indexes, on volumes of 600 MiB. `COMMIT` got `40001`, "the shard's leader changed or restarted".

**Cause.** The indexes are staged as hidden ones, and the leader then repeats the transaction's writes, which fill them. A repetition has no limits, so it ran
until the disk was full. The leader ended the transaction without recording why.

**Fix.** Before it stages hidden indexes on a table that the transaction has written, the coordinator [estimates](growing-migration-stops-shard.md) them, and gives `53100`.
A failed repetition records its cause.

**Same mistake elsewhere.** When a transaction writes a table after `CREATE UNIQUE INDEX`, a migration builds that index with no check. It is estimated too.

**Cost.** One more scan of such a table, on the shards that the transaction has written, or on all for a unique index.

**Test.** The cases `hidden_indexes` and `staged_indexes` in `tests/cluster/test_migration_space.py`.
