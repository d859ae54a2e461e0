# D52: a sole coordinator with an old disk reuses history (open)

Found by reading, by a model that followed the other testers' leads.

A sole voter trusts its disk, so it starts no generation ([D45](bug-lost-voter-keeps-other-history.md)), and D42 to D48 apply without any declaration. A running worker could reveal it by sending its metadata index when it registers. Starting a generation on that evidence was rejected: it would turn a wrongly mounted disk into a silent loss. The coordinator should refuse to serve until an operator decides, which needs a new procedure. Nothing was implemented.

**Expected to fail.** `test_a_sole_coordinator_does_not_serve_an_old_disk` in `tests/cluster/test_metadata_loss.py`.
