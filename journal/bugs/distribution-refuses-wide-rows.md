# H35: create_distributed_table refuses wide rows

**Found by** a model that tested schema changes independently.

**How it showed.** 4,000 rows of 20 kB gave `54000`.

**Cause.** The move read 4,096 rows at a time, and one read is limited to 64 MiB.

**Fix.** Each read aims at 4 MiB, judging by the previous one, and starts again with one row if it exceeds the limit.

The documented limit of 64 MiB for using a table in the transaction that distributes it remains.

**Test.** `test_wide_rows_after_narrow_ones_are_distributed` in `tests/cluster/test_large_migrations.py`.
