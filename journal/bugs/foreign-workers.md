# D32: a coordinator read and deleted rows on another cluster's workers

Found by a model that tested the control plane and the runbook independently.

The workers' machines were reinstalled for a new cluster with the same secret and names. The cause and the fix are those of [D30](foreign-coordinator-directory.md). Letting an empty worker adopt the first id that it sees would have given it to the old cluster, whose coordinator keeps connecting. So it adopts only a configured coordinator's id, and refuses all connections until then.

**Test.** `test_cluster_identity.py::test_a_coordinator_does_not_use_the_workers_of_another_cluster`.
