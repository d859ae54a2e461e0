# D30: a coordinator with another cluster's directory overwrote the metadata

Found by a model that tested the control plane and the runbook independently.

**How it showed.** One of three coordinators restarted with the directory of a cluster that had had more elections. It won an election and sent its image to the other two.

**Cause.** The cluster id existed, but no handshake or Raft message carried it.

**Fix.** `Hello` and `Welcome` carry the id, and both ends refuse a different one. It is not in `Challenge`, which a stranger can read: the id salts the mock SCRAM verifiers. A coordinator takes its id from its image, or from a `Bootstrap` entry that a session renewal follows, so no file format changed. A channel can open before either end has an id, so each message between Raft members also carries it. A voting worker does not load a `metadata.log` of another cluster. A starting worker exits if all its coordinators are foreign; a running member never does.

**Cost.** Eight bytes in each message between Raft members. The image is parsed twice at a start.

**Test.** `test_cluster_identity.py::test_directories_of_another_cluster_change_nothing`.
