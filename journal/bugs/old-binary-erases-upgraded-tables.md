# D74: 0.5.0 started on upgraded directories, and erased most tables

A tester, a model, upgraded a cluster, changed its schema, and started 0.5.0 again. That took a catalog delta for the whole catalog, and its first schema change made the loss permanent.

The release e8f966f had added catalog deltas and row locks without raising any format version, and still called itself 0.5.0.

The statement log is now format 4, `metadata.log` format 3 and backups format 4. Each start writes the first two before the node serves, so earlier binaries exit. Changing only the Raft log's header was not enough:
since 0.4, an unknown version before a valid record counts as a bit flip. So the records' size checksum has a new seed too. The reader accepts both seeds, which keeps a damaged header harmless.

Directories that only e8f966f has written still have the old versions, and nothing can protect those from 0.5.0.

Tests: `test_first_start_raises_the_format_versions_of_the_logs`. `test_upgrade.py` also has a fixture of e8f966f, killed with catalog deltas in its log, two prepared transactions that hold rows of one key, and a migration between its commit and its publication.
