# H26: a placement that is rebuilt in its peer's rack stays there (open)

**Found by:** a model that tested membership independently.

**How it shows.** After `deactivate_placement`, both placements were in one rack although another had room.

**Cause.** The primary separates racks only after a node has changed.

**Status.** No fix has been attempted yet. The plan is to check again when a repair ends or a worker becomes eligible.

**Test.** `tests/cluster/test_open_outages.py`, expected to fail:
`test_placement_that_is_rebuilt_in_the_rack_of_its_peer_moves_on`.
