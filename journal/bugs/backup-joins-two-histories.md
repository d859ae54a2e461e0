# A returning leader's lost writes were joined to the restored shard's in the backup

**Found by:** a model that tested the operator's tools independently. The fix of the [drain's gap](drain-breaks-backup-chain.md) had caused it; 0.4.0 does not have it.

**How it showed.** After `restore_shard` or `accept_data_loss`, later restores lacked acknowledged rows and had lost ones, or failed with `XX001`. `verify` passed.

**Cause.** A retired chain continued from the archived position if its log had the following LSNs. After an accepted loss the shard has two committed
histories, and that position may be the other one's. The continuation of a last increment had the same mistake, if the placement's log was replaced meanwhile.

**Fix.** Both now compare the epochs of the first and the last entry with the log. A current chain already did.

**Cost.** None measured. An accepted loss discards the shard's log on purpose, so the backup has a listed gap until that shard's new image.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_lost_writes_of_a_returning_leader_are_not_joined_to_later_ones`.
