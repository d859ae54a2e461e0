# A coordinator that reached no worker stayed ready

**Found by** a model that followed the runbooks. Routes from one coordinator to all workers were missing. Its statements hung, `/health` was 200, and HAProxy sent it a third of the sessions.

**Cause.** Readiness depended only on the lease.

**Fix.** `/health` is 503 once most workers have not answered this coordinator for two stall timeouts. Workers that answer no coordinator do not count, so an outage of the workers leaves an operator a way in.
The coordinator notices the silence through its clients' statements, so an idle one stays ready until then.

**Test.** `test_a_coordinator_that_reaches_no_worker_is_not_ready`.
