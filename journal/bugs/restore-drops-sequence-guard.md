# A restore forgot that a sequence needs `setval`

Found by a model that tested the operator's tools independently.

**How it showed.** After [lost metadata](metadata-loss-forgets-inserts.md), a sequence refused `nextval`, but its copy in a backup or a dump repeated values.

**Cause.** Both copy only the value, not `needs_reset`.

**Fix.** Such a sequence also moves to its limit, so every copy fails with `2200H` until `setval`.

**Test.** `test_lost_sequence_changes.py::test_a_restored_sequence_still_requires_setval`.
