# D31: empty coordinators started a second cluster beside the first

Found by a model that tested the control plane and the runbook independently. The case of a sole listed coordinator was a documented limit.

**How it showed.** Two replaced coordinators elected a primary while three workers held the metadata. The two logs were spliced, and the workers exited.

**Cause.** Recovery ended once all listed coordinators had answered, even with empty logs.

**Fix.** An empty coordinator adopts the cluster id of any node that reaches it ([D30](foreign-coordinator-directory.md)). It then stays in recovery until a peer with a log has answered, and takes no part in an election among empty logs. It waits a second for such a node before it creates a cluster.

**Second fix.** Coordinators that started first still created a cluster after that second. They now also wait for an empty worker, so the old nodes may come any time later (`test_an_empty_coordinator_that_starts_first_creates_no_second_cluster`). A new cluster serves nothing before its first worker.

**A regression.** The script of [D32](foreign-workers.md) starts its workers once the coordinator is healthy, as 0.4 allowed, and so hung. The wait for a worker [after a restart](sole-coordinator-old-disk.md) had the same cycle.
A timeout would have reopened both bugs. Coordinators that lack only a worker now answer `/health` with `waiting for a worker`, while `kintsugi_ready` stays 0 and statements wait
(`test_coordinators_say_that_they_wait_for_the_first_worker`). The status code was 200 at first, which [misled load balancers](waiting-coordinator-looks-healthy.md).

**What remains.** If an empty worker reaches the empty coordinators before any node with data does, they create a new cluster. The two clusters refuse each other, so the old data stays intact.

**No rule can close that.** Take two histories: a first installation, and a cluster in which those nodes have lost their disks while the others are stopped. In both, the running nodes have the same settings, empty directories and messages. So a rule that creates a cluster in the first also does in the second. Only an operator's input could differ, and a creation command is an option that the same operator would also have to withhold.

**Cost.** A second at a cluster's first start. To create a cluster anew, the old nodes must be stopped first.

**Test.** `test_cluster_identity.py::test_an_empty_coordinator_creates_no_cluster_beside_running_nodes`.

**Third fix (D64), which replaces the second.** That input is now `kintsugi init`. The objection above was wrong: an operator runs the command once, while a unit
restarts an empty node at every boot. The command asks all listed coordinators, waits a second for nodes with data, and refuses if any knows a cluster. Its authorization
is a lease of one second, so a command that failed creates nothing later. A `bootstrap = true` setting was rejected, because it would be forgotten as `lost_coordinator` was.
`cluster start` sees all directories, so it skips that second. Tests: `tests/cluster/test_init.py`.
