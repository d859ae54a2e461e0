# W18: a rolling change of session_lease_ms or read_proof gave stale reads

Found by a model that tested the control plane and the runbook independently.

**Cause.** Each side of a lease used its own setting. The primary expired a session that its holder still used, and a follower without `read_proof = "lease"` took over while its leader's lease ran.

**Fix.** A session stores its holder's duration, which the primary and the backup's restore points use. Sessions of 0.4 have none, and use the primary's. A confirmation starts a read lease only if the follower says that it would wait for it; otherwise the leader asks for each read.

**Test.** `test_cluster_identity.py::test_a_session_lasts_for_the_lease_of_its_holder`. `test_lagging_nodes.py::test_a_leader_has_no_read_lease_from_a_follower_that_would_not_wait_for_it` pauses the follower, and expects the next read to wait; it fails with 0.4.0.
