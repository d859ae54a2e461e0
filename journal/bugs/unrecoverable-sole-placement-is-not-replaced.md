# A sole placement that could not recover was not replaced through its witness

**Found by** a model that tested the core. The sole placement restarted with an unreadable file. The former placement and the witness had every write, but the shard stayed at `55000`, and the runbook led to `accept_data_loss`.

**Cause.** A takeover began only if the leader's worker had failed, or was distrusted.

**Fix.** A sole placement with a recovery fault sends its `PlacementReport` to the former placements, which then count it as lost for 2 s. The witness's seal makes a takeover safe whatever the leader does.

**Test.** `test_a_former_placement_replaces_a_sole_one_that_cannot_recover`.
