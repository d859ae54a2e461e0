# H6 and H7: a leader that loses the primary, or all coordinators, is not replaced (open)

**Found by:** a model that checked histories under faults independently.

**How it shows.** After a schema change or reference write, statements on its shards hang without a timeout; or they get 40001
every 30 s. The shards show as available. A primary that reaches no worker stays primary.

**Cause.** Waits for metadata have no deadline, and a follower takes over only if its own probe of the leader fails.

**Status.** No fix has been attempted yet. The plan is a takeover once the primary has marked the leader down for 3 s, and 40001
for those waits. A seal is final, so a follower may seal only with a working disk and connection to the primary.

**Test.** `tests/cluster/test_open_outages.py`, expected to fail: `test_leader_that_loses_the_primary_is_replaced` and
`test_leader_that_no_coordinator_reaches_is_replaced`.
