# C3: a restart brought back a replaced admin password

Found by a model that tested clients and access control independently.

**Symptom.** After `admin_password` was changed in all files, one restart and an `ALTER ROLE`, the restart of a second coordinator made the
configured password valid again.

**Cause.** Each coordinator took a difference from its own last setting for a new change.

**Fix.** The metadata stores a version with each coordinator's setting. A value that another coordinator has, with a higher
version, is not new. Comparing values alone was not enough: it would ignore a return to a value that other coordinators still have.
The proposer computes the version, which is a new field, so old log entries replay unchanged.

**Test.** `test_a_change_of_admin_password_applies_only_once` in `tests/cluster/test_node_process.py`.

**A regression of the first fix.** It also accepted an equal version. A model that tested the fix found that the unapplied value of a newly added coordinator then
counted as applied, so that a rotation never took effect. `test_admin_password_of_an_added_coordinator_applies_when_another_adopts_it` shows it.
