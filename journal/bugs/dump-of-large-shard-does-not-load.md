# A dump with over 900 MiB of one table on one shard did not load

**Found by:** a model that tested the operator's tools independently.

**How it showed.** `pg_restore` failed with 54000, and the table stayed empty.

**Cause.** A dump has one `COPY` for each table, and a transaction could send only 512 MiB, and later 900 MiB, to a shard. Nothing needed that
limit: an entry is spilled, and logged in fragments.

**Fix.** The limit is gone. The entry is [charged to the disk](transaction-entry-fills-disk.md), and every 16 MiB the leader checks the memory of its process.

**Measured once,** with compressible rows and a cache of 64 MiB. A `COPY` of 2,200 MiB into two placements survived a kill of both workers, a restore from
its backup and the repair after that; no worker exceeded 205 MiB. One of 4,300 MiB into a single placement survived a kill, whose replay took 302 MiB.

**Test.** `test_copy_of_a_large_shard_loads` in `tests/cluster/test_dump_loading.py` loads 910 MiB.
