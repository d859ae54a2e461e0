# D43: a lost move emptied shards (partly fixed)

Found by a model that followed the other testers' leads independently. The cause and the generation are described in [D45](bug-lost-voter-keeps-other-history.md).

A drained worker was again the leader, served no rows, and overwrote its peer. Both placements now compare their logs at a generation's start, so the one with the rows leads.

**Open.** If every listed placement had moved away, the shard is served as empty, and the real holders delete their copies. A shard that was never written looks the same, so the holders would have to report unlisted placements to the primary. There was no time for that.

**Test.** `test_metadata_loss.py::test_a_lost_move_leaves_the_remaining_placement_in_charge`.

**Expected to fail.** `test_a_shard_whose_moves_are_all_lost_is_not_served_as_empty` in `tests/cluster/test_metadata_loss.py`.
