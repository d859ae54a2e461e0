# W17: a second process of a coordinator's name ended the first one's session

Found by a model that tested the control plane and the runbook independently.

**How it showed.** A replaced coordinator's old machine booted. For 3 s the replacement answered stale reads, and its advisory lock had a second holder.

**Cause.** Opening a session ended the name's previous one, on the assumption that its process was dead.

**Fix.** `SessionKeeper` opens no session while its name has one. The command is unchanged, so old logs replay as before. An equal address or disk is no proof of death, since machines are cloned and paused, so there is no shortcut.

**Cost.** A crashed coordinator serves again only `session_lease_ms` (3 s) after its last renewal.

**Test.** `test_cluster_identity.py::test_a_second_process_waits_for_the_session_of_its_name`.

**Effect on the simulator.** The mutation `leader_inherits_commit_time` was no longer caught: after its scenario had crashed every node, the
old sessions held the reference write until the clock jump was nearly over. The scenario now restarts the coordinators gracefully, one by one, while
all workers are down. Stopping only the script's coordinator gracefully caught nothing, and stopping all at once caught 1 of 3 ranges of 40 seeds.

**Review.** A model that had not made the change found that `remove_key_after_clock_jump` no longer crashed all nodes. That variant is back in the runs that draw their scenarios at random.
