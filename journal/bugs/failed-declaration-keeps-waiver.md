# D34: a failed declare_coordinator_lost stayed in effect

Found by a model that followed the other testers' leads independently.

**How it showed.** The call named the wrong coordinator and failed. A later recovery did not wait for that node, and lost a reference write.

**Cause.** The waiver preceded the waits that can fail, and only a new connection of that node erased it. Raft also kept the waived set after its recovery, for a repeated one.

**Fix.** A call that fails or is cancelled withdraws its waiver. Any message from the node ends all waivers of it, and Raft's set follows the current waivers in every role.

**Test.** `test_cluster_identity.py::test_a_failed_declaration_leaves_no_waiver`.
