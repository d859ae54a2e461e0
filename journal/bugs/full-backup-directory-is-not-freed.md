# A lower `retained_count` did not free a full backup directory

**Found by** a model that followed the runbooks on the package. On ext4, retention failed with `No space left on device`, and was not repeated.

**Cause.** The first removal creates the directory `removed` for its marker, and a directory needs a block. The empty marker needs none.

**Fix.** Each pass of retention creates that directory, and the first pass runs when backups begin. A pass that fails with `53100` is repeated after 5 s.

The finder's script now sees the oldest backup removed. It still fails, because the new backup and the growing log do not fit into that one backup's space.

**Cost.** None. A file system that refuses even an empty file needs some free space first.

**Test.** `test_retention_needs_no_new_directory` in `tests/cluster/test_filled_disks.py`.
