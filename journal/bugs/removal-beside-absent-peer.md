# After a declared loss, `remove_worker` gave up the only intact copy

**Found by** a model that tested the runbook independently.

**How it showed.** Both workers of a shard were down after `declare_coordinator_lost`. `remove_worker` accepted one, where it otherwise gives `55006`. The other's disk was gone, and the removed one could not rejoin.

**Cause.** A [generation withholds failovers](generation-blocks-failover.md), so a removal may take their place. But it did not require what a failover does: a peer that is up.

**Fix.** The peer must be up, and have registered in this generation, because the kept metadata may list a dead worker as up.

**Cost.** If both workers are gone, the operator first restores the shard or accepts its loss, as without a generation.

**Test.** `test_lost_placement_changes.py::test_a_worker_is_not_removed_while_its_peer_is_down_too`.
