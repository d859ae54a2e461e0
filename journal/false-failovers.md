# False failovers on a saturated machine

## Problem

Loading or first reading 64,000 shards on one machine made thousands of placements inactive, although nothing had failed. `vmstat`
showed 450 runnable threads on 8 cores, and every reason was "silent for 300 ms". Each worker is one scheduling group, in which the
event loop shares a twelfth of a core with eight background threads.

Raising `failure_timeout_ms` would add directly to the disruption by a silent rack.

## Options

| option | verdict |
|---|---|
| The primary holds back accusations of workers that it still hears | A follower seals the epoch before it accuses, so the shard would be unavailable meanwhile. Not built. |
| Take TCP acknowledgments as a sign of life | The kernel of a paused process sends them too. Not built. |
| A lower priority for background threads | They share the allocator's and the page arena's locks with the loop, and followers' replay would fall behind at saturation. Not measured. |
| **Fewer background threads in a local cluster with many workers** | Also faster. |
| **Extend an expired timeout by the machine's run queue** | A node that is itself overloaded trusts its own timeouts less. The factor is a third of the runnable threads per core, from 1 to 10. It is read only once a timeout has expired, so it costs nothing. |

Loading 550,000 rows into 16,000 shards on 100 workers, on an otherwise idle 8-core VM, two runs each:

| | placements made inactive | load, s |
|---|---|---|
| 8 background threads | 3,105 / 2,848 | 25.0 / 26.3 |
| 1 thread | 448 / 816 | 18.0 / 18.2 |
| 2 threads, no huge pages | 32 / 96 | 18.8 / 16.6 |
| 8 threads, extended timeout | 144 / 0 | 21.5 / 17.0 |
| 2 threads, extended timeout (kept) | 0 / 0 | 14.6 / 14.5 |

Below three runnable threads per core, detection is unchanged.

## The coordinators starve next

With 1,000 workers on 16 cores, a load of 1.65 million rows had not ended after 115 s. The primary
had a sixtieth of a core, so sessions expired, the primary changed several times, and workers timed it out 4,420 times, each time
fetching their whole configuration again. That timeout is now extended in the same way, and a local cluster of over 100 nodes runs
its workers at nice 15. With both, the same load took 42 s, with no election and no reconnection.

## The rest were the disk

At the full size, 0 to 16 of 128,000 placements still failed over with 400 workers, and 26 to 371 with 1,000. I expected a dip in
the sampled run queue, because all cores were busy. But 250 and even 500 workers on 8 cores had none. A full run (67454f7, 1,000
workers, 32 cores) had 90, and each reason that I printed was "it acknowledged nothing". `vmstat` showed about 1,000 blocked threads
throughout: every worker waited for a log sync on the one disk, which does not grow with the cores.

The cores were busy because waiting was expensive. Each worker polled its waiting placements every 10 ms and probed 20 peers each
time, and each SQL thread pinged each worker every 30 ms.

An 8-core VM with 250 workers, 16,000 shards and its disk capped at 2,000 operations/s and 60 MiB/s reproduced it: 954, 449 and 603
false failovers in three loads. The table has single loads at 100 MiB/s, with the fixed request windows also cut to a quarter.

| change, each alone | load, s | CPU, s | false failovers |
|---|---|---|---|
| none | 51 | 365 | 0 |
| a follower may take four times the leader's own recent sync wait | 51 | 360 | 0 |
| ticks slow down to an eighth of that wait, up to 100 ms | 51 | 241 | 1,902 |
| probes and pings back off while they are answered | 53 | 290 | 1,972 |
| those three | 48 | 211 | 0 |
| [request windows grow with the workers](cost-per-shard.md#windows-and-the-worker-count) | 24 | 167 | 0 |
| all four, three runs | 26 / 24 / 23 | 172 / 148 / 141 | 0 / 0 / 0 |

Cheaper waiting alone made it far worse. The likely reason is that the polling had kept the run queue long, and so extended the
timeout by accident. Removing a follower gains nothing if the leader's disk is as slow, so that comparison is the real fix.

The full run then had 3. Its disk stalled for seconds with 3,000 blocked threads and idle cores, and a leader whose last sync ended
just before that has no slow sync to compare. So the leader now syncs once more before it accuses.
After that, four full runs with 1,000 workers had none, and five with 400 had one in all. A follower that is alone in being slow for
1.5 s is still removed.

The timeout for silence is unchanged, and so are the first probe and the first ping after a request. A first version of the ping
backoff delayed the suspicion of a worker that froze during a long wait, in a cluster of any size. Its limit is now proportional to
the node count, and zero below 16 nodes.

## Limits

- A target in cutover keeps the fixed timeout, because writes may wait for it only 2 s.
- The primary's heartbeat timeout is not extended. It marked a worker down by mistake 75 times in one run with 1,000 workers. That
  makes peers probe the worker, and removes no placement.
- The run queue is the whole machine's. In the run on 16 cores the cluster was pinned to half of the cores, so the factor was half of
  what it should be, and 189 placements still failed over. A container's CPU quota is not seen at all.
- An idle machine still removes a peer on another machine that is starved for 300 ms. That is intended: the peer is not serving.
