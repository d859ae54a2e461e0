# D65: the manual's restores destroyed data

**Found by:** a model that read the manual.

**How it showed.** The recipe for lost shards confirmed every unavailable one, also those whose workers were only down, and those that had failed since the preview.
A cluster that was restored to undo a wrong expiry rule deleted the same rows again.

**Fix.** `restore_shard` confirms a shard that may still have its writes only in a statement that reads no system relation, so somebody has written its id down.
A restore of any expiry rule pauses expiry, in the Raft entry that installs the catalog. The call warns; `kintsugi status` and an alert repeat it.

**Other options.** A second argument with the id could come from the same query. Pausing also a cluster without rules would surprise whoever adds the first one.

**Test.** `test_shard_whose_two_disks_were_destroyed_comes_back` in `tests/cluster/test_backup.py`, and `test_restored_cluster_expires_no_row_until_it_is_resumed` in `test_restore_safety.py`.
