# D28: Known damage is forgotten

Found by a model that tested storage independently. A follower that was removed for a bad checksum restarted, and rejoined with its file. A
leader that found damage while it was alone was not repaired when its peer returned. In both cases one more failure lost rows.

Cause: the fault was only in memory, and a last placement clears it in order to serve.

Fix: the first `XX001` writes `<shard_id>.damaged`, which only the replacement or removal of the file deletes. A marked target asks for a copy. A marked
active placement reports its fault again, once in each epoch that gives it a peer. The mark is not a fault by itself, so two marked placements still
reconcile and serve. I/O errors and a full disk leave no mark.

Cost: one copy after a checksum error that was transient.

Tests: `test_known_damage_outlives_a_restart` and `test_a_damaged_sole_leader_is_repaired_once_its_peer_returns`.
