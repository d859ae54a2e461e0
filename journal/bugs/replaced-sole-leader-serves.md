# W19: a replaced sole leader served stale reads during accept_data_loss and restore_shard

A documented limit, which a model reproduced independently.

**Cause.** A sole leader needs no proof for a read. A cut-off coordinator still read from it while the chosen placement acknowledged writes.

**Fix.** The chosen placement already had to confirm itself by a proposal. The primary now holds that proposal until every coordinator with a session has applied the choice. Two commands from the caller were the first idea, but a cancelled call would have stopped between them.

**Cost.** Up to `session_lease_ms` if a coordinator is silent.

**Test.** `test_cluster_identity.py::test_a_chosen_placement_serves_only_after_every_coordinator_knows`.
