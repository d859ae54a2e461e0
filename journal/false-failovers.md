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

## Limits

- At the full size, false failovers are rare but not gone: 0, 16 and 0 of 128,000 placements in three runs with 400 workers, and
  371 and 26 with 1,000. The 371 were followers that answered but acknowledged nothing in time.
- The run queue is the whole machine's. In that last run the cluster was pinned to half of the cores, so the factor was half of
  what it should be, and 189 placements still failed over. A container's CPU quota is not seen at all.
- An idle machine still removes a peer on another machine that is starved for 300 ms. That is intended: the peer is not serving.
