# H6 and H7: a leader that loses the primary, or all coordinators, is not replaced

**Found by:** a model that checked histories under faults independently.

**How it showed.** After a schema change or reference write, statements on its shards hung without a timeout; or they got 40001
every 30 s. The shards showed as available. A primary that reached no worker stayed primary.

**Cause.** A follower took over only if its own probe of the leader failed. A request timed out only while its worker was silent,
and a worker that waits for metadata answers pings. Nothing made a primary's role depend on the workers.

**Fix.**

- The primary lists the workers that have been down for 3 s, or that every coordinator with a session has pinged in vain for that
  long. A SQL thread starts to ping a worker that refuses a connection or is silent for 500 ms, and the primary then has all others do so.
- `StallSupervisor` makes the followers of a listed worker take over, by the usual seal and compare-and-swap. A seal is final, so the
  follower first needs the primary and prompt log syncs for over a second. A listed follower stays, because it still holds a second copy.
- The timeout is in the coordinator, and not at each wait in the worker: a request expires after `request_timeout_ms` in which its
  worker was down or stalled, or the coordinator had no lease. That also covers the waits for reference rows, for a stored
  position and for the log, and it keeps the rule that a write which may have arrived gets 08007.
- A voter tells the primary of each worker that it redirects. If more workers keep being redirected than are connected, the primary
  hands over. That comes before the followers' takeover, so the workers that it does reach do not remove the others.

**Cost.** A broken link between a worker and the primary now leaves its led shards on one placement until they are repaired.
The scripts' statements waited 3.5 s and 5.6 s.

**Only some coordinators.** At first such a leader stayed, and their statements failed after `request_timeout_ms`. After the stall timeout, the primary now has it
swap roles with each follower that all coordinators reach. That keeps both copies, and one isolated coordinator moves nothing.
`test_leader_that_one_coordinator_cannot_reach_becomes_the_follower` got 08007 without it.

**Test.** `tests/cluster/test_stalled_nodes.py`: `test_leader_that_loses_the_primary_is_replaced`,
`test_leader_that_no_coordinator_reaches_is_replaced`, `test_wait_for_the_schema_on_a_sole_placement_times_out` and
`test_primary_that_reaches_no_worker_is_replaced`. Both original scripts pass.
