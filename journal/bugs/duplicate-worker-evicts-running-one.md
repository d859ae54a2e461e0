# H28: a duplicate worker evicted the running one after a change of primary

Found by a model that tested the control plane and the runbook independently.

The refusal of a second worker of a name needed the new primary to have heard the first. The registrar now holds a registration from another address until the registered worker has either connected or been marked down, which takes at most 3 s.

**Test.** `test_cluster_identity.py::test_a_new_primary_waits_for_the_running_worker_of_a_name`.
