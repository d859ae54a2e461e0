# A restore to a time before an accepted loss returned the shard as it was after it

**Found by** a model that tested the operator's tools.

**How it showed.** A shard with 100 archived rows lost its disks, and the operator called `accept_data_loss`. A second cluster, restored to a time during that outage, had none of the rows, or those of the inactive placement.
The restore needed no confirmation, and `backup verify --time` passed.

**Cause.** A closure at index N was taken to show the shard at every index below N. That holds only while its history is continuous. The chain that began after the loss closed the whole outage, and its empty start or its image had no later timestamp.
The chains of a cluster that [started with old disks](old-disks-overwrite-backup.md) did the same.

**Fix.** The metadata has the index of each shard's last accepted loss or restore. A chain records that index, or the start of its generation if that is later, in its positions, and reports it as its base index.
A restore ignores a chain whose loss follows its cut. So it fails with `22023`, and `confirm_shards` gives the last archived rows.

**Rejected**, by reasoning: comparing the chains in the archive. An image does not tell which entries precede it, and no file said when the loss was accepted.

**Cost.** One field each in the metadata's shards and in the segments' positions. The time of an outage that `accept_data_loss` or `restore_shard` ended needs `confirm_shards`, also if nothing was lost. Segments of earlier releases lack the index.

**Tests.** Both tests of `tests/cluster/test_restore_before_loss.py` fail without the fix.
