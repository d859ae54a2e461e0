# A node without its data_directory kept acknowledging writes

**Found by** a model that followed the runbooks. After `rm -r` of a running worker's directory, the worker only warned that it could not create a segment. It stayed `ready`, and counted as a placement.
A coordinator did not even warn. One more failure would have lost acknowledged writes, and a sole placement's were lost at its next restart.

**Cause.** Writes and syncs of an unlinked file succeed, as do those of a file beneath a later mount.

**Fix.** After each sync, the statement log and the Raft log compare the inode of their open file with that of its path. A difference counts as a failed sync. Witnesses use the same statement log.
An idle node does not sync, so a thread also checks once a second that the directory is the same, and that `log`, `shards` and `metadata.log` still exist. The node exits otherwise, and returns as one with an empty or another disk.

**Rejected.** A node that only stalls could still be read, but it opens shard files by path, and would checkpoint into whatever is there now.

**Cost.** Two `statx` calls for each sync. A last placement's open files can no longer be read after their deletion.

**Tests.** `tests/cluster/test_deleted_data_directory.py`.
