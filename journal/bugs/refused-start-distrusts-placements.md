# D29: a refused start with a wrong directory distrusted intact placements

Found by a model that tested the control plane and the runbook independently.

**How it showed.** Two workers started once with each other's directories, and exited. With their own directories, their shards then needed `accept_data_loss`.

**Cause.** The worker read its `identity` file only after its registration had committed the foreign disk id.

**Fix.** `Worker::Start` checks the name before it opens anything, and the handshake checks the cluster id ([D30](foreign-coordinator-directory.md)). A start with an empty directory still counts as a replaced disk; that the worker then keeps its former copies is a separate fix.

**Test.** `test_cluster_identity.py::test_a_worker_checks_its_directory_before_it_registers`.

**Review.** The finder's two scripts stop at a diagnostic print, which expects the word `fatal` in the worker's log. A model that did not write the
change removed only that print from copies of them, and both then passed.

That print showed a regression: the earlier check had changed the logged message of this exit, which an alert may match. A failed start now logs
`node stopped by a fatal error` again, like every other fatal exit, and the scripts run unchanged.
