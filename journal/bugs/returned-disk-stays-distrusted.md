# A worker's intact disk stays distrusted after one start without it (open)

**Found by** a model that followed the runbooks on the package. All workers started once without their volumes, and then with them. Their shards stayed stopped, although the error said to restore the disk, and the runbook led to a restore from the backup.

**Cause.** A registration overwrites the worker's disk id and position, and nothing but an operator ends a shard's distrust.

**So far.** The hint and the runbook name the way out that loses nothing: `accept_data_loss` for the distrusted worker, once it has its disk.

**Not tried.** The metadata could keep the last trusted id and position, and trust a registration that matches them. That position must also include what the coordinators have seen of the ended process, which they may
report later, and a shard that was stopped for other disks must stay stopped. A mistake there would silently lose writes.

**Tests.** In `tests/cluster/test_returned_disk.py`, `test_the_returned_disk_is_trusted_again` is expected to fail.
