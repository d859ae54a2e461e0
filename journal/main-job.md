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
