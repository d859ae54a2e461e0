# H16: a shard that cannot serve shows as available (open)

**Found by:** models that tested storage and membership independently.

**How it shows.** A leader that has a read error while its follower dies never serves again, and `accept_data_loss` refuses. A
sole placement that no coordinator reaches gives 40001. Both show as available.

**Cause.** A faulty placement removes no silent peer, and workers report only faults of their recovery. Availability follows the
worker's own connection to the primary.

**Status.** No fix has been attempted yet. The plan is to report a fault that cannot be cleared, and to use the coordinators'
reachability reports. A faulty placement must still not remove a silent peer, which may have the only intact copy.

**Test.** `tests/cluster/test_open_outages.py`, expected to fail:
`test_faulty_leader_of_a_dead_follower_serves_or_shows_as_unavailable` and `test_unreachable_sole_placement_shows_as_unavailable`.
