# D77: one `confirm` of `restore_cluster` waived two unrelated checks

**Found by** a model that listed the manual's promises. An operator who accepted wrong clocks also accepted that retention may delete the backup, and the reverse.

**Fix.** `confirm` concerns only the clocks, and `confirm_retention` the other. **Cost.** A script that passed `confirm` for a read-only directory must change.

**Tests.** `test_restore_safety.py::test_restore_that_can_neither_pin_nor_lock_needs_confirmation` and `test_confirmed_retention_does_not_confirm_wrong_clocks`.
