# A dump with over 512 MiB of one table on one shard does not load (open)

**Found by:** a model that tested the operator's tools independently.

**How it shows.** `pg_restore` fails with 54000, and the table stays empty.

**Cause.** A dump has one `COPY` for each table, and a transaction may send 512 MiB to a shard.

**Status.** No fix has been attempted yet. A transaction's writes on a shard are one log entry, which a leader and its follower
must be able to hold.

**Test.** `tests/cluster/test_open_outages.py`, expected to fail: `test_dump_of_a_large_shard_loads`.
