# When a statement stops waiting for an unavailable shard

**Problem.** Each request waited `request_timeout_ms`, 30 s, for a leader. On 400 workers, 0.7% of the shards were unavailable, their requests
took every pooled connection, and 99% of all requests were slow or failed.

Options without a figure were rejected by reasoning.

| option | outcome |
|---|---|
| A shorter timeout for each request | At 100,000 requests/s, 1% of them times 1 s is still five times a pool of 192. |
| A timer for each shard | A rack holds hundreds of such shards, and a blocked pool discovers them one poolful at a time. |
| Fail when the metadata says so | The primary marks a silent worker down after 1.2 s, or 3 s after its own change. And a worker that has lost only the primary still serves reads. |
| Time the leader's silence | A slow failover would fail requests. |
| **Time workers.** A shard's outage starts at the failure of its last placement's worker: silence towards this thread, or the metadata's verdict. | Chosen. A shard with a live follower has no outage, so a failover fails nothing. |
| After the first second, let waiters keep a quarter of the sessions until 5 s | That costs a saturated pool another 0.25 x 4 s. A quarter is the trigger instead, and then all waiters fail. |

Once an outage is a second old, requests are no longer sent to a silent leader. So a write gets a definite `55000`, not `08007`.
Refusals are immediate only while they follow each other within a second. A lone statement waits that second, which is enough for
a probe, or for a worker that was just started to register.

A refused write used to leave its shard among the transaction's participants. The `ABORT` would then have waited 30 s in the background, for every
refusal. A shard that was never contacted is now dropped at once.

Schema changes and background calls keep the long timeout and `40001`: they hold few sessions, and index builds and advisory locks retry on that code.

The black-box test then failed with 637 such errors. A rack had been killed 2 s after another worker's restart, so some shards had their only
placement in it; the first error came 1.02 s after the kill. The checker now accepts `55000` only for a shard that a poll within 3 s shows as unavailable, or whose
only worker the fault driver had paused.

Known gap: a sole leader that answers pings but has lost the primary or its disk gets every request, and each fails after its own second.
