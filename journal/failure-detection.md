# Failure detection

## Problem

A failover takes a few milliseconds, so waiting 300 ms for it was the whole outage of a silent rack. With the primary in the rack,
Raft's election timeout and the workers' search for the new primary came on top. A slow worker answered within every timeout, and so
was never removed. But each false removal leaves shards on one placement.

## Options

| option | verdict |
|---|---|
| A shorter timeout on the data connections | One observer cannot tell whose fault a gap is, and a busy event loop or one TCP retransmission looks like a failure. Not built. |
| Every worker sends heartbeats to the coordinators | 100,000 datagrams/s on each at 1,000 workers. Not built. |
| Probes that are answered at once | Each datagram wakes a thread. At 39 us per wake-up, four peers cost 3.5% of a core. Not built. |
| **Heartbeats among ring neighbours, read once per tick; the primary decides** | One wake-up per 10 ms. The kernel's timestamps keep gaps and round trips exact. Only the primary can bound how many workers are out, and keep one out. |

Reports go to all coordinators, so a new primary suspected the rack 2 ms after its election. It announces itself as a candidate,
and holds the workers' connections until it has won: all had registered 26 ms after the election, at a round trip of 3 ms.

## One machine

`compare.py --seconds 11 --system k=BINARY,--connections=192 SCENARIO` on a 32-core VM, at 65% of saturation, alternating.

| | timeouts (a2bf1b7) | heartbeats (0364bef) |
|---|---|---|
| `pause-rack`: offered, thousand operations/s | 93 / 85 / 99 | 86 / 74 / 86 |
| disruption, s | 0.64 / 0.71 / 0.80 | 0 / 0 / 0 |
| slowest request, ms | 361 / 347 / 366 | 63 / 63 / 62 |
| `pause-rack-and-primary`: offered | 94 / 77 / 93 | 90 / 86 / 84 |
| disruption, s | 2.36 / 6.31 / 2.81 | 0 / 0 / 0 |
| slowest request, ms | 918 / 1,192 / 998 | 66 / 70 / 87 |

Saturation is about 8% lower. The commits differ in much else, and the detector's share was not isolated.

Through HAProxy (`load-balancer`, 3,000 operations/s, a busy machine), the slowest request took 619 / 636 / 674 ms.

## Cost

I estimated 0.7% of a core per worker. With 30 workers on an overloaded VM, the heartbeat thread took 2.40 / 2.70 / 2.26%, about half
of it in the kernel. OpenSSL's one-shot HMAC spent more on looking its algorithm up than on hashing. Reusing its context gave
1.94 / 1.94 / 2.09%. A worker has four peers at any cluster size.

## Wrong guesses

- **A timeout of 30 ms suits every network.** On VMs with a round trip of 3 ms, one worker on a busy host was suspected three times in
  two minutes, and most workers just after their start. The timeout now includes eight round trips, a link is judged only after 100
  heartbeats, and jitter has a half-life of two minutes instead of 20 s. These three changes were measured only together.
- **Learning jitter is free.** One election began about 230 ms after the cut (0.25 s of disruption), shortly after one of the two observers
  had restarted. The likely cause is a timeout that it learnt while starting, so coordinators now learn at most 40 ms.
- **A slow worker stays slow.** Once a worker without CPU time has lost its placements, the kernel schedules its idle loop promptly. It
  was cleared four times in 10 s, and one request took 861 ms. A relapse now extends the suspicion by 32 s. A suspected worker keeps
  syncing its log for the same reason.
