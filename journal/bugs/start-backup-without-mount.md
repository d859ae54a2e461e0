# start_backup on a coordinator without the mount stopped the backup

**Found by** a model that followed the runbooks. The call succeeded, and every other node then failed with `was replaced by another backup directory`.

**Cause.** The coordinator took the missing directory for a lost one, and created a new archive under its mount point.

**Fix.** If it does not find the running backup's archive, it first waits for the workers. If one archives a round that began after the call, the directory is not lost, and the call fails with `55000`.

**Cost.** After a real loss, the call waits until the workers have reported it, for at most 8 s. A call with a new path is not checked, since no worker has tried that yet: the status shows their errors.

**Test.** `tests/cluster/test_backup_mount.py`.
