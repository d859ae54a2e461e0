# A sole coordinator's full disk stopped the cluster

**Found by** a model that followed the runbooks on the package. Two workers with room were voters. The error named no disk, and with three coordinators nothing showed the fault.

**Cause.** A leader whose write failed handed its role over, even to a worker, which opens no sessions. The coordinator could not store the new term to get it back.

**Fix.** It hands over only if another coordinator is a voter. Otherwise the workers' majority commits, as it does beside a hung disk. `kintsugi_raft_write_failing`, an alert and the reason for a missing lease show the failure.

**Cost.** None measured. If that coordinator loses the role for another reason, the cluster still waits for space.

**Test.** `test_a_sole_coordinator_with_a_full_disk_serves` in `tests/cluster/test_filled_disks.py`.
