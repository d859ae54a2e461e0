# A dump with over 900 MiB of one table on one shard does not load (open)

**Found by:** a model that tested the operator's tools independently.

**How it shows.** `pg_restore` fails with 54000, and the table stays empty.

**Cause.** A dump has one `COPY` for each table, and a transaction may send only so much to a shard.

**Status.** The coordinator's limit of 512 MiB now applies only to rows that are sent in one piece. The leader still refuses a transaction above 900 MiB,
before it logs anything. By reading, the log's fragments and the spill file could hold more. The limit stays because replay, repair and
restore have not been run with a larger `COPY`.

**Tests.** In `tests/cluster/test_dump_loading.py`, `test_copy_of_a_large_shard_loads` loads 540 MiB, and
`test_copy_above_a_leaders_transaction_limit_loads` is expected to fail.
