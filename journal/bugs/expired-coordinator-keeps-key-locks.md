# H13: a coordinator whose session had expired kept key locks for 33 s

**Found by** a model that audited a cluster's history independently.

**Symptom.** A coordinator reached the workers but not the other coordinators. A `COMMIT` on it held its key locks for 33 s.

**Cause.** The commit waited `request_timeout_ms` for a lease. Its transaction counted as busy, so its keep-alives went on.

**Fix.** `ShardClient` sends no keep-alive without a lease. A waiter then aborts the transaction 5 s later, in whatever statement it waits.

**Test.** The unit test `ShardTransactionTest.SendsNoKeepAliveWithoutALease`. It sets the lease through a new method, so it
cannot run on 0.4.0.

**Review.** A model that did not write the change accepted `MarksKeepAlivesAsIdleUnlessBusy` for `SendsKeepAlivesOnlyWhileBusy`. It has the same
timing, and requires exact counts of both busy and idle keep-alives.
