# Coordinators with old disks added points to the backup

Found by a model that tested the operator's tools independently.

**How it showed.** The coordinators started with old disks while the workers were down. Restores then lacked acknowledged writes, without an error.

**Cause.** No node revealed the [old disks](sole-coordinator-old-disk.md), so the coordinators archived points at indexes that the backup already had. Readers merge points by index.

**Fix.** Each point has its history position. Before its first point, a coordinator reads the backup's last position. If its state lacks that, it writes no point of that generation, and reports the position as a worker would. The cluster then stops until an operator starts a generation.

**What remains.** A backup that only 0.4 has written has no position. The check is skipped if the directory cannot be read and the write that follows succeeds.

**Cost.** A starting coordinator reads the latest backup's metadata segments once.

**Test.** `test_old_coordinator_disks.py::test_a_coordinator_with_an_old_disk_adds_no_point_to_the_backup`.
