# H14: nodes did not find a peer that was replaced at a new address

Found by a model that tested the control plane and the runbook independently.

**Cause.** A worker let a coordinator's configured address override the registered one, and the primary sent no changed address. An empty voting worker started its Raft member only when it was called, at its old address.

**Fix.** Workers try both addresses. A recovering coordinator tells an awaited worker to start its member, which then connects itself. Without a leader, members try a worker's address from the state as well as from the configuration. Between coordinators the configured address stays, since the replacement connects to the others.

**Tests.** `test_cluster_identity.py::test_workers_follow_a_coordinator_to_its_new_address` and `test_an_awaited_voting_worker_is_found_at_a_new_address`.
