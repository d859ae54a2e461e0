# D31: empty coordinators started a second cluster beside the first

Found by a model that tested the control plane and the runbook independently. The case of a sole listed coordinator was a documented limit.

**How it showed.** Two replaced coordinators elected a primary while three workers held the metadata. The two logs were spliced, and the workers exited.

**Cause.** Recovery ended once all listed coordinators had answered, even with empty logs.

**Fix.** An empty coordinator adopts the cluster id of any node that reaches it ([D30](bug-foreign-coordinator-directory.md)). It then stays in recovery until a peer with a log has answered, and takes no part in an election among empty logs. It waits a second for such a node before it creates a cluster.

**What remains.** If no node of the old cluster reaches the empty coordinators in that second, they create a new cluster. It has no workers, and the two clusters refuse each other, so the old data stays intact.

**No rule of the coordinators can close that.** Take two histories: a first installation, and a cluster whose coordinators have lost their disks while its other nodes are stopped. In both, the coordinators have the same settings and empty directories, and receive the same messages: none. So a rule that creates a cluster in the first also does in the second, whatever its timeout. Waiting for an empty worker does not help, since a new worker may start first in both. Only an input that differs tells them apart: a creation command, or a setting that the operator removes afterwards. That changes every installation procedure, and was not made.

**Cost.** A second at a cluster's first start. To create a cluster anew, the old nodes must be stopped first.

**Test.** `test_cluster_identity.py::test_an_empty_coordinator_creates_no_cluster_beside_running_nodes`.

**Expected to fail.** `test_an_empty_coordinator_that_starts_first_creates_no_second_cluster` in
`tests/cluster/test_metadata_loss.py`.
