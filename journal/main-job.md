# The main job on 400 workers

**Question.** Where does the time of the main job go on this code, at full size? One machine cannot run 400 loaded workers, and has neither their packet costs nor
their hosts' noise. The smallest cluster that answers it is the one on which e8f966f was measured: forty 5-core worker machines, nine 6-core coordinators and six 4-core clients.

## Before (a078d397)

One run of each, with four reference writes a second and 6,144 connections. No run lost a write or gave a wrong answer. Saturation was 117,000 operations/s just after the bulk load, so a rack
and the primary were cut off at 76,000. 6,719 placements were deactivated.

| phase | limit, and how it is counted | half | 90% | last |
|---|---|---|---|---|
| election | 0.07 s: a silence of 60 ms, and two round trips | | | 0.10 s |
| failover, by shard | 0.1 s: that, one Raft commit and a seal | 0.29 s | 0.32 s | 0.36 s |
| traffic flows again | the same | | | 3.0 s |
| restore, by placement | 2.3 s: 2 s of grace, and 4 ms of CPU each on 85 idle cores | 7.0 s | 9.0 s | 16.1 s |

| | the 20 s before | the 16 s until the restore |
|---|---|---|
| median; p99 | 12.5 ms; 56 ms | 23 ms; 2,743 ms |
| requests over 100 ms; failed | 0.10%; 0 | 35%; 144 updates on the lost coordinator's connections |
| disruption | 0.02 s | **5.7 s** |

| share of the machines' time, from the cut on | nodes, user | nodes, kernel | virtual network and others | waiting for the disk | withheld by the host | idle |
|---|---|---|---|---|---|---|
| workers | 10% | 8% | 21% | 8% | 8% | 45% |
| coordinators | 8% | 5% | 24% | 2% | 4% | 59% |

The machines mostly waited.

- No request ended from 0.25 s to 3.0 s: a reference write waited for the lost primary's lease, and every statement for that write. The backlog took 4 s more to drain.
- No repair ended before that lease did. The last 400 placements ended at 70 a second, for 7 s.
- The virtual network takes more CPU time than the nodes, so packets set the latency: a worker machine sent 6 for each request, of which 1.7 were heartbeats.

| other runs | operations/s | median; p99, ms | over 100 ms | nodes' CPU per operation | without a fault |
|---|---|---|---|---|---|
| saturation just after the load | 117,000 | 39; 263 | 8.4% | 506 us | 7,065 placements rebuilt; one change of primary during the load |
| saturation later | 164,000 | 33; 103 | 1.1% | 385 us | 14,454 placements rebuilt |
| open loop | 67,000 | 15; 94 | 0.9% | 603 us | |
| open loop | 120,000 | 19; 72 | 0.3% | 440 us | |

A second cut, at 120,000 operations/s, cost **23 s** and was restored after **41 s**. Its backlog made machines look slow: 6,057 more placements were deactivated, and the primary changed again.
Its report was not fetched, so only those totals and the logs remain. `rebalance()` after the first rack's return took 163 s without traffic.

## After the first changes

**Question.** Announced reference writes, batched repairs, the noisy-cluster rules and fewer packets each gained on one machine. What is the largest item on the same 400 workers now?

**Result** (5ab1f2a0, one run of each). These hosts withheld 17 to 25% of the CPU time, and up to 72% of one machine's. Saturation was 86,000 to 105,000 operations/s, and the old code's
90,000 and 109,000, so the hosts hide any difference. The servers sent 730,000 packets/s instead of 990,000.

| | at 68,000/s | at 120,000/s, 30% above saturation |
|---|---|---|
| election; the last shard's failover | 0.42 s; 1.4 s | 0.24 s; 1.1 s |
| disruption, and in a healthy window | 1.6 s; 0.22 s | all requests were late |
| the last repair ends | 8.3 s | 5.5 s |

The stall was gone. But a reference write now took 330 to 550 ms, so four a second on one connection fell behind without limit, and the election was three times slower.

## After all changes

**Question.** On the same machines and in alternation, how do the old and the new code compare on each goal? And what breaks next: 1,000 workers, twice the saturating load, a rack that returns
during its repair, a second slow rack, or a bulk load and schema changes during the loss?

**Result.** One set of machines ran d6eba9ed and a078d397 alternately, three times each, and then af687536 three times. That adds [a reference write's second wait](bugs/shard-write-overtakes-reference-write.md),
and small fixes. Every run loaded a new cluster, and cut a rack and the primary off at 99,000 operations/s, 65% of a first saturation run. None lost a write or gave a wrong answer.

| | a078d397 | d6eba9ed | af687536 | goal |
|---|---|---|---|---|
| CPU time that the hosts withheld from the workers | 16, 13, 16% | 9, 16, 14% | 15, 18, 15% | |
| disruption, s | 10.8, 11.1, 25.0 | 0.19, 3.9, 0.30 | 3.4, 0.88, 0.87 | 0.1 above the next row |
| in a healthy window of that length, or of 20 s | 1.6, 0.20, 4.8 | 0.01, 0.35, 0.01 | 0.40, 0.13, 0.14 | |
| restore as the client polls it, s | 14.1, 35.8, 27.2 | 5.8, 7.3, 5.1 | 7.3, 4.9, 7.1 | 6 |
| placements deactivated in the 100 to 150 s before the cut | 17,654, 11,347, 20,995 | 1,600, 18, 5,440 | 960, 4,187, 3,200 | |
| and over 2 s after it | 4,067, 3,443, 2,523 | 0, 0, 0 | 0, 0, 0 | |
| the shards' time on one placement at saturation | 2.4, 3.1, 3.4% | 0, 0, 0.42% | 0, 0, 0 | 0.01% |
| changes of primary without a fault | 2, 0, 3 | 0, 0, 0 | 0, 0, 0 | |
| requests over 100 ms before the cut | 8.5, 1.0, 24% | 0.33, 15, 0.93% | 4.5, 2.0, 2.7% | 0.5% |
| saturation, 1,000/s | 109, 140, 98 | 175, 144, 134 | 159, 143, 136 | 185 |
| the nodes' CPU time per operation there, us | 494, 408, 526 | 278, 339, 360 | 318, 338, 356 | 250 |
| the workers' packets at 99,000/s, 1,000/s | 561, 539, 551 | 309, 342, 340 | 324, 348, 320 | |

No run had an unavailable shard that failed a request. The time with a single durable copy was not measured here, only the larger time on one placement.
The changes were measured together on these machines. Their own gains are from one machine or the simulator: see [announcements](reference-announcements.md), [restore](small-shard-restore.md),
[the detector](noisy-clusters.md), [packets](packets-per-operation.md) and [cold shards](cold-shards.md).

| af687536, s after the cut | limit | half | 90% | last |
|---|---|---|---|---|
| election | 0.07 | | | 0.23, 0.15, 0.17 |
| failover, by shard | 0.1 | 0.66, 0.48, 0.42 | 0.71, 0.55, 0.49 | 0.93, 0.62, 0.56 |
| restore, by placement | 2.3 | 3.9, 3.7, 3.6 | 4.6, 4.6, 4.3 | 5.1, 4.8, 4.7 |

| af687536 | before the cut | until the restore |
|---|---|---|
| median, ms | 21, 27, 25 | 81, 37, 39 |
| p99, ms | 408, 123, 130 | 1,392, 407, 222 |

| share of the machines' time from the cut on, in the second run | nodes, user | nodes, kernel | virtual network and others | waiting for the disk | withheld by the host | idle |
|---|---|---|---|---|---|---|
| workers | 10% | 8% | 17% | 9% | 16% | 39% |
| coordinators | 8% | 6% | 24% | 1% | 14% | 47% |

The restore is now about twice its limit, and has no tail. The machines still mostly wait, for the slowest among them.

### What stands in the way

| missed goal | obstacle | measurement |
|---|---|---|
| Traffic flows again after 0.3 s; 0.1 s of disruption | After the verdict come [ten trips and three syncs](failover-cost.md), through coordinators that lose up to 67% of their CPU time. Meanwhile a tenth of the requests wait, and fill the 6,144 connections in about 0.5 s. | The median shard fails over 0.25 to 0.43 s after the election. On one machine the whole stall is 0.14 to 0.19 s. The two runs with over 3 s of disruption had the two slowest failovers. |
| 0.5% of requests over 100 ms | Every request of a slow machine's shards, or through a slow coordinator, waits for it. Slow workers now keep their placements. | Runs of one build differ from 0.33 to 15%, as the most withheld from a coordinator rises from 26 to 54%. |
| 250 us; 185,000/s | An operation takes about 6.5 packets and 8 context switches, each followed by cold caches. The pool is bound by latency. | SQLite is 5% of the CPU time. A worker that wakes only every 4 ms would save 10 to 18%, for 3 to 9 ms. With 12,288 connections the cluster served 169,000/s. |
| The reference scenario | Nothing was tried, and it was not run. | |

### The next limits

One run each, at d6eba9ed. None lost a write or gave a wrong answer. The faults include the loss of a rack and the primary, at 99,000 operations/s.

| run | result | bug |
|---|---|---|
| 300,000/s for 10 s, on 12,288 connections | 169,000/s were served, and none failed. | 6,438 shards were degraded, and 6,311 placements rebuilt. |
| The rack returns after 4 s | 1.0 s of disruption; restored after 7.8 s. | |
| A second rack competes for its cores | 0.49 s, against 0.18; 6.4 s. | |
| A schema change every 5 s, and an `INSERT` and an `UPDATE` of 200,000 rows | 8.4 s, against 3.4 in the window before the cut; 8.1 s. | 28% of the requests took over 100 ms before the cut. The workers' user time rose from 9 to 16%. The two causes were not separated. |
| 1,000 workers on the same machines, at 60,000/s | Saturation is 91,000/s, at 669 us. 0.24 s of disruption, against 0.41; 8.4 s. | |
| Four reference writes a second on one connection | Their median latency was 0.6 to 10.5 s in the three last runs. | A write waits twice for the slowest coordinator, and can take over 250 ms. |

A backup during the loss was not run, since these machines share no directory. These bugs have no test, since only this cluster has shown them.

## After the fixes of elections, slow disks and locks

**Question.** Those fixes changed the election's timeouts, the detector's rule for bulk writes, witnesses, log syncs and the order of shard writes after reference writes. Does the main job on 400 workers still hold:
no lost write, wrong answer or unavailable shard, and no more disruption, restore time, needless deactivations or changes of primary than on 67fa20fd? One machine cannot run 400 loaded workers at 99,000 operations/s, and
the needless deactivations have only appeared on separate machines. The cluster is the same 278 cores as above, so that the figures replace those of af687536.

**Result.** 67fa20fd and 46c570f0 ran alternately, five times each, in 27 minutes; a sixth pair was begun and cancelled. The [manual](../docs/performance.md#400-workers) has each run. None lost a write or gave a wrong answer.
These machines were slower than the last: 67fa20fd saturated at 80,000 to 110,000 operations/s, so the rate was 72,000, and that was 58 to 96% of each run's own saturation. Before the cut, 6 to 28% of the requests were late on both commits.

The first two pairs looked like a regression: 6.6 and 21.5 s of disruption, against 1.3 and 2.5. The first guess was the election's doubled timeout, but each election took one term.
The runs had cut off different machines. After eleven minutes the hosts had withheld 30, 7 and 28% of the three voters' CPU time, idle time included, and the primary had been on the fast one only in the new commit's runs.
So the last two pairs placed the primary the other way round.

| the cut hits | commit | runs | election, s | disruption, s |
|---|---|---|---|---|
| a slow voter | 67fa20fd | 1, 2, 3 | 0.33, 0.22, 0.17 | 1.3, 2.5, 1.6 |
| | 46c570f0 | 4, 5 | 0.07, 0.27 | 1.9, 1.9 |
| the fast voter | 67fa20fd | 4, 5 | 0.43, 0.12 | 8.2, 2.6 |
| | 46c570f0 | 1, 2, 3 | 1.16, 0.83, 0.15 | 6.6, 21.5, 2.0 |

The machine explains much of the difference, but these runs do not exclude a regression. In the two slowest elections no voter logged a suspicion of the primary, and Raft's timeout ended the silence.
A suspicion needs both other voters, and each subtracts its own pauses. That would fit, but no log shows it. The code that observes the primary is the same in both commits. The second of those runs also had
[unavailable shards](bugs/starved-primary-marks-workers-down.md).

| 46c570f0, runs 1, 3, 4 and 5; s after the cut | limit | half | 90% | last |
|---|---|---|---|---|
| failover, by shard | 0.1 | 2.3, 0.48, 0.34, 0.60 | 2.5, 0.53, 0.40, 0.67 | 2.6, 0.58, 0.51, 1.2 |
| restore, by placement | 2.3 | 6.5, 3.7, 3.6, 4.0 | 7.3, 4.6, 4.2, 4.7 | 7.9, 5.1, 7.8, 5.4 |

| share of the machines' time from the cut on, in run 3 | nodes, user | nodes, kernel | virtual network and others | waiting for the disk | withheld by the host | idle |
|---|---|---|---|---|---|---|
| workers | 10% | 10% | 13% | 3% | 21% | 43% |
| coordinators | 10% | 6% | 21% | 0% | 18% | 43% |

In that run the median request took 40 ms before the cut and 59 ms until the restore, and the p99 was 232 and 736 ms. The machines still mostly wait.

Reference writes gained from [dropping their second wait](bugs/shard-write-overtakes-reference-write.md). Their median latency in the runs with a cut was 0.2, 4.7, 0.3, 2.2 and 1.5 s, against 1.2, 11.3, 9.1, 4.3 and 4.5.
So four a second on one connection still fell behind in three runs of five.

### On one machine

A machine that ran nothing else compared ef3d3058 with 67fa20fd; the [manual](../docs/performance.md) has each run. The fixes cost the parcel mix 3 us for an operation and 4% of its peak, and the stand-in's restore 0.5 s.
In both, the ranges of three runs do not overlap. Neither was profiled or bisected, so the causes are unknown. With thousands of clients, nothing became slower.

Another machine then checked the later fixes, with `healthy_seconds=15`. Its host withheld 66 to 99 s of CPU time in each run of a minute. No request failed, no shard was unavailable or had a single copy of its writes,
and no primary changed without a fault. The logs of the run with deactivations were not kept, so their cause is unknown.

| | fb494b30 | ef3d3058 |
|---|---|---|
| peak, 1,000 operations/s | 132 / 144 / 142 | 136 / 133 / 100 |
| its server CPU per operation, us | 101 / 93 / 92 | 99 / 100 / 115 |
| stand-in: until traffic flows again, s | 0.15 / 0.24 / 0.14 | 0.17 / 0.15 / 0.18 |
| disruption above a healthy window's, s | 0.04 / 0.02 / 0.01 | **0.16** / 0.08 / **0.12** |
| restore, s | 4.8 / 4.3 / 5.1 | 5.5 / 4.8 / 5.7 |
| placements deactivated without a fault | 0 / 0 / **1,598** | 0 / 0 / 0 |

These figures of b3974146 and e8f966f, from an earlier machine, were in the manual before:

| | b3974146 | e8f966f |
|---|---|---|
| peak, 1,000 operations/s; the peer had 69 / 55 / 66 | 148 / 142 / 150 | 137 / 138 / 110 |
| its server CPU per operation, us | 90 / 94 / 90 | 99 / 98 / 123 |
| stand-in: the shards' time with a single copy of their writes, % | 0 / 0 / 0 | 1.9 / 0.68 / 2.2 |
| until traffic flows again, s | 0.19 / 0.14 / 0.16 | 2.5 / 2.5 / 2.6 |
| disruption above a healthy window's, s | 0.03 / 0 / 0.01 | 3.3 / 3.3 / 4.5 |
| restore, s; that of e8f966f is from three separate runs | 4.9 / 4.6 / 4.4 | 8.4 / 11.5 / 11.4 |
| p99 without a fault, ms | 66 / 76 / 64 | 43 / 51 / 52 |
| transfers/s of 4,095 clients | 21,560 / 24,179 / 24,037 | 5,937 / 6,034 / 5,280 |
| the same 5 s after a leader was paused | 13,334 / 12,640 / 12,930 | 11 / 293 / 113 |
| one hot row, 6 clients | 372 / 336 / 341 | 430 / 400 / 395 |
| 4,095 clients | 262 / 297 / 280 | 101 / 89 / 79 |
| the same 5 s after a leader was paused | 331 / 291 / 269 | 80 / 59 / 78 |
