# `restore_shard` rebuilt a split's child from half of its rows

**Found by** a tester (a model). Backups were stopped while a split copied, and the child's workers were lost later. The restore promised every write acknowledged before a time
that followed all writes, but lacked rows that the backup held in the parent.

**Cause.** A child must close metadata indexes during its copy, or the cluster's restorable time would stand still. The log segments recorded those closures, and `restore_shard`
took the last one as proof. Normally the cutover waits for a complete closure, but not once backups are off.

**Fix.** Until a closure covers the parent's rows, the child reports its closures but stores zero. No restore point routes such a child, so only `restore_shard` reads that, and refuses
with `55000`. The format is unchanged.

Rejected on paper: refusing each child that the archived metadata does not route also refuses a complete one, if backups stop just after the cutover.

**Test.** `test_a_child_whose_copy_was_not_archived_is_not_restored` in `test_restore_reports.py`.
