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

A request on a healthy shard may wait for a prepared transaction that an unavailable shard decides. Its worker names that shard in the
report of its blockers, every 100 ms, and the coordinator cancels the request by the same rules.

Schema changes and background calls keep the long timeout and `40001`: they hold few sessions, and index builds and advisory locks retry on that code.

The black-box test then failed with 637 such errors. A rack had been killed 2 s after another worker's restart, so some shards had their only
placement in it; the first error came 1.02 s after the kill. The checker now accepts `55000` only for a shard that a poll within 3 s shows as unavailable, or whose
only worker the fault driver had paused.

Known gap: a sole leader that answers pings but has lost the primary or its disk gets every request, and each fails after its own second.

A request on a healthy shard still waits `request_timeout_ms` for a prepared transaction that an unavailable shard decides. A fix is built but not
merged: the worker names that shard in its `BlockerReport`, and the coordinator cancels the request by the same rules. It passed its test before row locks were added.

## Measurements

`bench/scale/unavailable_shards.py --faults pause`: 16 workers, 400 shards, 4 of them unavailable, 192 connections at saturation. Three alternating
runs on four cores of a machine with a load average of 128 to 175, so the healthy rate itself drifts by more than 10%.

| | 0.5.0 | failing fast |
|---|---|---|
| traffic lost in the first 6 s, in seconds | 4.93, 4.59, 4.35 | 0.47, 0.80, 0.14 |
| throughput in the next 5 s, percent of the healthy rate | 0, 0, 0 | 115, 90, 113 |

One earlier run of each fault on eight cores lost 1.36 s and kept 80% with paused workers, and 0.95 s and 93% with killed ones.
The goal of 1.5 s held in every run. These runs cannot resolve the goal of 95%; that needs a quiet machine.

Three later runs of 0.7, at a load average near 180, lost 0.69, 0.68 and 0.62 s, and then kept 104, 110 and 113% of 11,800 to 15,000 operations/s. Single seconds ranged from 50 to 149%.
