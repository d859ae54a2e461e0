# A lagging coordinator took retention for a fault of the backup

**Found by:** the simulator, in 1 of 500 seeds, while a model made its checks stricter.

**How it showed.** After a coordinator's pause, `wait_for_backup()` failed with `58030`: its metadata file "was deleted or shortened". Nothing was lost.

**Cause.** The coordinator still had points of a backup that the primary had removed meanwhile.

**Fix.** A point that cannot be written is dropped if its backup is marked as removed. A worker in that state still repeats its round in the new backup, and may show the error for 2 s.

**Cost.** None measured.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_paused_coordinator_does_not_take_retention_for_a_fault`.
