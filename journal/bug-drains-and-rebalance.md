# H29: drains and rebalances that do not end right (open)

**Found by:** models that tested membership, known issues and leads.

**How it shows.** Two concurrent drains can leave one worker. One broken link between a coordinator and a target blocks a drain.
`rebalance()` gives a new worker nothing if its rack is the larger of two.

**Cause.** The check for two remaining workers reads the coordinator's snapshot. A move is abandoned while any coordinator cannot
reach its target. Only workers above the whole cluster's mean give placements.

**Status.** No fix has been attempted yet. The first needs a new field in the command, so that old entries replay alike.

**Test.** `tests/cluster/test_open_outages.py`, expected to fail: the three tests of drains and of a rebalance.
