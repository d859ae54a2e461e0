# A test of a request's timeout raced with the primary's handover

**Found by** a model that repeated the fault tests on a loaded machine. `test_wait_for_the_schema_on_a_sole_placement_times_out` failed 15 of 60 times.

**Cause.** The test cut a sole placement off from the primary, and expected a statement to time out about 10 s after the cluster's start.
But a primary now [hands its role over](follower-without-link-to-primary.md) to end such an outage, once it has had the role for 10 s. After a slower set-up, the statement succeeded.

**Fix.** The test cuts the worker's own connections to all coordinators, so that no handover can end the outage. The coordinators' connections to the worker still work, so it answers pings as before.
The timeouts and assertions are unchanged. The test then passed 60 of 60 times under the same load.
