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

## Separate machines

Twelve 2-core workers in six racks, a round trip of 3 ms, 240 shards of 3 MB, 1,024 connections and 33,000 operations/s, which is 65% of
a2bf1b7's saturation. Each row is an option of the `traffic` step, with `avoid=primary` where the primary fails. Disruption is in seconds.

| fault | timeouts (a2bf1b7) | heartbeats, 30 ms (c7f46c8) | 30 ms and eight round trips (0364bef) |
|---|---|---|---|
| `cut=rack-N` | 0.42 / 0.34 / 0.36 | 0.004 / 0.061 / 0.0005 | 0.024 / 0.029 / 0.008 |
| `cut=rack-N+primary` | 4.09 / 3.30 / 3.31 | 0.008 / 0.25 | 0.96 / 0.90 / 0.80 |
| `degrade=worker-N,condition=loss` | not restored in 10 s | 0 | 0 / 0 |
| `condition=inbound-loss` | | 0.001 | 0.003 / 0.001 |
| `condition=inbound-cut` | | 0.0001 | |
| `condition=cpu` | | 0.061 | 8 shards not restored in 10 s / 0.049 |
| `degrade=rack-1+primary,condition=loss` | | 0.016 | 0.013 / 0.25 |

An added delay and a slow disk were tested only in the simulator.

### A rack together with the primary

The second row missed the goal of 0.05 s because of the benchmark's schema change, which starts at seconds 5, 15 and so on. Its exclusive
lock blocks statements until every coordinator acknowledges it, and the dead primary's session lasts 3 s. At 0364bef the attempts timed
out after 100, 200 and 400 ms, which matches the slowest requests of 438 to 497 ms. Since 8bd6be6 a drain lock comes first. It was added for
slow transactions, but it also waits for the session's expiry, and blocks nothing.

These runs use 35b0852 and `traffic,connections=1024,threads=3,rate=33000,warmup=3,fault_at=5,duration=14,cut=rack-N+primary,avoid=primary`.
"Old lock" is that commit without the drain lock, and with timeouts that double from 100 ms. 0364bef itself was not run again, and why
the old lock costs more here is unknown. No request failed, and no answer was wrong.

| | disruption, s | slowest request, ms |
|---|---|---|
| old lock | 2.57 / 2.41 / 2.83 | 733 to 845 |
| old lock, `schema_change_interval=0` | 0.007 | 165 |
| drain lock, just after the bulk load | **0.194** / 0.017 / 0.027 | 174 to 255 |
| drain lock, after a rack's return and a rebalance | 0.024 / 0.023 / 0.013 / **0.066** | 160 to 242 |
| drain lock, after a restart, alternating with the old lock | 0.012 / 0.010 | 204 to 224 |
| drain lock, `schema_change_interval=0` | 0.034 / 0.015 | 185 to 218 |

With the old lock, requests are slow for five seconds. With the drain lock, most slow requests are in the second of the cut, and the schema
change takes 2.7 to 4.2 s. Two of its nine runs still miss the goal. In the worse one the surviving workers had registered 30 ms after
the election, but the rack was suspected only after 130 ms. Jitter learnt during the bulk load may explain that, or machines that install
their packet filters at different times. In the other run the rack was suspected 9 ms after the election, and the cause is unknown.

Two guesses were wrong. The rack's return and the rebalance make no visible difference. And a comparison on one machine seemed to clear the
schema change, because a wait for all coordinators (4b6ff22) changed nothing. As committed, that wait was unreachable, and the drain lock
was already there. It is removed.

## False suspicion

| | suspicions | elections | copies | shards' time on one placement |
|---|---|---|---|---|
| c7f46c8, about two minutes of mixed load | 3 | 0 | 0 | not measured |
| 0364bef, 30 minutes at 65% | 8 | 2 | 0 | at most 0.014% |
| 0364bef, 13 minutes saturated by 3,072 connections | 6 | 0 | 0 | 0.066%, including two more suspicions during the bulk load |

The goal of 0.01% is missed. A suspicion lasted 50 ms on average in the 30-minute run, and its shards were degraded for about 170 ms, so the
rejoin is the larger part. Five of the six under overload were of one worker.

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
- **Removing a slow worker always helps.** In three of three overloaded rack losses, the slowest survivor was removed during the restore. Its
  shards were rebuilt too: 34 GB instead of 22, in twice the time. During another rack's repair, only silence now counts.

## A suspicion aborted bulk loads

On an idle 32-core VM, loading 2,950,000 parcels failed with `40001` in 2 of 3 runs of ef9f7c7, and the logs were lost. Seven loads on saturated
machines passed, because nodes that share such a machine ignore heartbeats. The failing runs had their servers pinned to half of the cores, so
the machine as a whole looked less busy than they were. With that rule disabled (a preloaded `sysconf` reported 480 cores), an 8-core VM
suspected workers for `STALL` in 3 of 5 loads, for 30 to 270 ms each.

Those loads still passed, because the coordinator repeats a statement that is younger than `request_timeout_ms`, and all those suspicions came
early. So the original failure was never seen again unprovoked. Pausing one worker for 200 ms during the second `COPY`, with that timeout
at 4 s, failed 3 of 3 loads before the change below and 0 of 3 after it.

The root is that a takeover aborts the shard's open transactions, so a false suspicion cost more than time.

| option | verdict |
|---|---|
| Longer timeouts during large syncs | Makes it rarer. Any pause of a VM would still abort a `COPY` of an hour. |
| The coordinator repeats the transaction on the new leader, and compares the answers | It would keep a copy of every write and of every answer, and the locks would lapse in between. Not built. |
| Spare only old transactions | Short ones would still fail without a fault. Not built. |
| **The follower defers its takeover while a transaction is open** | Chosen. A write in a transaction already waits for the follower's confirmation, so a field in the same batch tells the follower in time. |

The price is that a worker which is really silent keeps such shards for 300 ms, and a slow one for up to 3 s. The parcel mix has no
transactions, so no figure here shows that. The simulator's check that a slow worker has no active placement after a second then failed in 3 of 140
runs, all with a deferred takeover. In such a run it now requires that of the followers only, and of the leaders 2.5 s later.

Looking for other aborts without a fault found one more. A snapshot survives the failover, but not the return of the leadership to a placement
that has rejoined since. A handover now waits for the snapshots that are older than its epoch.

## Two timeouts

One timeout had to be short for a silent rack, and long for the pauses of single machines. Learning the pauses made it long for racks too.
But machines pause independently, and one silent worker of twelve fills the clients' pools half as fast as a rack does. So a short timeout,
which learns at most 23 ms, counts only for most of a rack or for the primary. The timeouts for one worker rose by 50 ms.

`faults,baseline=a2bf1b7` on twelve 2-core workers, at 25,500 operations/s (21,700 through two coordinators). Each fault lasts 7 s.
The first column is a single run on the same machines. Disruption is in seconds.

| fault | one timeout (c1ced7c) | two timeouts (57c085c) | no heartbeats (a2bf1b7) |
|---|---|---|---|
| silent rack | 0.026 | 0.007 / 0.019 / 0.032 | 0.63 / 0.58 / 0.63 |
| with the primary | 0.79 at 25,400/s | 0.028 / **0.176** / **0.051** | 4.5 / 4.4 / 5.9 |
| one worker, 150 ms of delay | 0.015 | 0.011 / 0.014 / 0.025 | 6.8 / 6.8 / 6.8 |
| 10% packet loss | 0.002 | 0.005 / 0.007 / 0.001 | 1.3 / 1.7 / 1.4 |
| 20 disk writes/s | | 0.021 / 0.015 / 0.014 | 0.95 / 1.5 / 0.66 |
| a stuck disk | 0.001 | 0.004 / 0.008 / 0.003 | 6.7 / 6.7 / 6.6 |
| 32 busy processes | | **0.052** / 0.047 / 0.041 | 6.5 / 6.8 / 6.3 |
| a rack, 150 ms of delay | | 0.013 / 0.019 / 0.007 | 6.9 / 6.9 / 6.9 |
| the primary, 150 ms of delay | 0.23 at 25,400/s | 0.125 / 0.071 / 0.091 | 1.9 / 2.3 / 2.1 |

- The first column's gaps are runs whose victim had no placements, because it was still suspended after the previous fault. The step now
  restarts each victim and waits for an even distribution.
- The runs at 25,400/s sent 65% of three coordinators' saturation through two. The step now measures saturation through the coordinators that it uses.
- A slow primary gives its role up at no cost. Its slow requests all belong to the schema change, whose exclusive lock waits for the slow
  coordinator. That lock used to time out ten times first. It now measures the wait with the drain lock, and blocks once. At about 24,000/s that
  changed nothing (0.23 and 0.24 s), because the one successful attempt is the cost.
- The first of two candidates was ignored if the other voter had not yet given the primary up, and the other then waited for its turn. The voter now keeps that
  request, and campaigns at once if its own log is newer. In a unit test, no election waits for a timer any more. This and the step from eight
  round trips to four were not measured alone.
- In one run the worker without CPU time was cleared for half a second. Its repairs were cancelled in its favour, and 27 shards were still degraded after 7 s. A repair now
  leaves a target that stays suspected for 2 s.

### False suspicion with two timeouts

`false-suspicion`, one run each. No run started a copy or failed a request. The first two rows ran in turn on the same machines.

| | at 65%: suspicions | time on one placement | in overload: suspicions | time on one placement |
|---|---|---|---|---|
| one timeout (c1ced7c), 150 s each | 2 | 0.032% | 2 | 0.029% |
| two timeouts (7c25352), 150 s each | 1 | 0.023% | 0 | 0 |
| with the [early cutover lock](rejoin.md) (57c085c), 30 and 20 minutes, other machines | 0 | 0 | 2 | 0.0075% |

The long run meets the goal of 0.01%, with one needless election. The margin is small: one more suspicion in overload would have missed it, and the short runs suggest
that the rate depends on the machines. A degraded shard stayed so for 270 ms on average.

## Priority for the coordinator's main loop

In the run that cost 0.176 s, the election took 13 ms, but its first commit 20 ms, the workers' registration 40 ms and the failovers 58 ms. The two
surviving coordinators were nearly saturated. Their main loop and log syncs now get the real-time priority that workers use.
Five alternating runs of `faults,names=silent-rack-and-primary` at 27,300 operations/s:

| | disruption, s | slowest request, ms |
|---|---|---|
| 7dc68e5 | 0.021 / 0.019 / 0.025 / 0.011 / **0.086** | 161 to 229 |
| with the priority | 0.038 / 0.012 / 0.018 / 0.013 / 0.021 | 165 to 203 |

The medians differ by less than the noise, so five runs do not show that the outliers are gone. Most of the gain since 57c085c came from other changes to the request path.

The workers' own real-time priority hides a lack of CPU time from the detector, which watches only their main loop. Beside 32 busy processes the disruption was
0.050 / 0.035 / 0.016 s in 7 s. But in the first of these runs the worker was suspected four times, for at most 330 ms each, and it kept getting its placements back. The other two ended with
degraded shards. Measuring a thread of normal priority might settle it; that was not tried.

## Cost, again

On a slower 8-core VM, heartbeats took 2.19% of a core. The profile was flat and two thirds kernel: each wake-up finds cold caches. So
workers now send every 15 ms instead of 10, with the same timeouts, which gave 1.38 / 1.26 / 2.06% there. In the third run the machine also loaded
data a third slower. With 1,000 workers on one 32-core VM it was 0.93% (one sample of 10 s).

## Open at c918d56

`compare.py --parcels 2950000 --seconds 8 pause-rack` on an idle 32-core VM cost 1.73 / 2.22 / 2.30 s of traffic, against 0.3's
1.25 / 0.65 / 0.93 in alternating runs. The slowest requests took 388 to 528 ms, against 49 to 67 with 500,000 parcels. That fits the
fallback to `failure_timeout_ms`: `Monitor::MakeReport` withholds findings about peers on the same machine above 0.8 runnable threads
per core. This is a guess, since no logs were kept. The change that stopped heartbeats from waking coordinators is not excluded.

At 8ac2315, six process tests failed while a run with 1,000 workers held the same machine's load average near 900. Five reported a lost
session, and one a closed connection. Three separate clusters stalled at about the same second, which suggests the shared disk. That is unconfirmed.
