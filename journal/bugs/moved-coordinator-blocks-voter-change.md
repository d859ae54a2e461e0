# After a coordinator had moved, no worker could become a voter

**Found by** a model that followed the runbooks on the package. It replaced a coordinator at a new address. A second one then failed and kept its vote, and the next restart stopped the cluster.

**Cause.** A Raft member reached a coordinator only at its configured address, since one that has [moved](stale-addresses.md) connects by itself. But a follower connects only to members, and a
future voter needs the answers of a majority.

**Fix.** A member tries the configured and the registered address in turn.

**Cost.** While a coordinator is down, every second attempt may go to its other address.

**Test.** `test_a_worker_becomes_a_voter_beside_a_coordinator_at_a_new_address` in `tests/cluster/test_cluster_identity.py`.
