# A dump with over 900 MiB of one table on one shard does not load (open)

**Found by:** a model that tested or reviewed the fixes independently.

**How it shows.** `pg_restore` fails with 54000, and the table stays empty.

**Cause.** A dump has one `COPY` for each table, and a transaction's writes on a shard are one log entry.

**Status.** Removing the coordinator's limit of 512 MiB left the leader's, of 900 MiB.

**Test.** `test_copy_of_a_large_shard_loads` loads 540 MiB. The remaining limit has none.
