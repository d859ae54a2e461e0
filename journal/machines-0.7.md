# Runs of 0.7 on separate machines

## The reference scenario

**Question.** On one machine all workers share a disk, a page cache and the loopback device, so it cannot show whether twelve workers with capped disks, 16 times
more data than memory and a real network are restored within 35 s at 65% of their saturation. The script has passed on the stand-in. The smallest cluster that
answers it is the scenario's own: twelve 2-core workers, three 4-core coordinators and one client, 40 cores.

**Result.** Six consecutive losses on one set of machines, each `run.py reference`, from development builds (`src/sql` at `-O1`). Saturation was 34,200 and 34,500 operations/s,
and the rate 22,300. The hosts withheld about 15% of the workers' CPU time, and 35% of the slowest one's. No request failed, and no write was lost.

| a copy's minimum disk rate | disruption, s | in 45 healthy seconds | restore, s | unaffected reads' p99 before and during, ms |
|---|---|---|---|---|
| 32 MiB/s (539bb0d6) | 11.6 | 0.65 | 174 | 102, 178 |
| | 31.9 | 0.66 | 124 | 101, 650 |
| 96 MiB/s (1984fb20) | 24.5 | 0.97 | 59 | 116, 686 |
| | 1.3 | 0.72 | 75 | 104, 110 |
| up to 96, and less while the pools fill (9876c90c) | 9.8 | 0.68 | 88 | 106, 402 |
| | 0.40 | 0.35 | 51 | 91, 87 |

The minimum rate halves the restore: stolen CPU time had been taken for a disk quota, so the slowest source sent 15 MB/s for 100 s. Disruption varies more between two runs of one
build than between builds, so these runs cannot rank them by it. With one rack gone, the load is 78% of what remains, and a noisy host takes the rest. The runs do not alternate
with 0.5.0, which cannot open this data. The goals of 35 s and of 0.1 s above the healthy figure are missed.

## 400 workers at a quarter of the rate

**Question.** One machine cannot run 400 workers with heartbeats under load, nor give the primary a core of its own beside them. Does the primary's shorter work in a
failover bring the loss of a rack and the primary from 1.43 s towards 0.1 s at 30,000 operations/s, and what is left of the timeline? Racks now have two machines, so that the
verdict does not wait. Forty 3-core worker machines, six 4-core coordinators and one client are 148 cores. The full rate follows only if this leaves no fault to fix.

**Result** (957f0421, one run). The hosts withheld a quarter of the client's CPU time, and up to 63% of a worker machine's. The pool was full before any fault, so the run
says nothing about disruption: 6.3 s in the 20 s before the cut, and 6.1 s in the 16 s until the restore. No request failed, and no write was lost.

| ms after the cut | median | 90% | last |
|---|---|---|---|
| the election ends | 127 | | |
| the rack is deactivated | 132 | | |
| a coordinator has applied a shard's change | 253 to 307 | 253 to 307 | 473 |
| a shard serves again | 316 | 424 | 588 |

It found a fault instead. In 30 s without a failure, the detector deactivated 12,179 placements and caused 4,940 rebuilds, and shards had one placement for 2.2% of the time.
It blamed the full pools on whichever machine was the most delayed, although the client was the limit. 79150dda changes that rule.

## 400 workers at the full rate, and a zone

**Question.** With that fix, do 400 workers serve 120,000 operations/s through the loss of a rack and the primary, what limits saturation, and what does the loss of a
zone cost with three placements? No smaller cluster carries that rate: at a quarter of it, the workers' machines kept 51 cores busy, the coordinators' 13, and one client was too few.
So forty 6-core worker machines, eighteen 6-core coordinators and six 4-core clients, 372 cores, for about 20 minutes.

**Result** (9b4a9625, a development build; one run each). The hosts withheld a fifth of the workers' and coordinators' CPU time, and up to 65% of one machine's. No run had a wrong
answer or a lost write. Saturation with 4,080 connections was 97,000 operations/s, at a median of 31 ms. Most machines had idle cores, so the pool's size and that latency set it.

| fault | operations/s | connections | disruption, s | before the fault | failed requests | restore, s |
|---|---|---|---|---|---|---|
| a rack and the primary | 60,000 | 4,080 | 3.4 in 36 s | 2.2 in 20 s | 0 | 36 |
| a rack and the primary | 120,000 | 8,160 | 44 in 60 s | 10.4 in 25 s | 0 | over 60 |
| the primary's zone, three placements | 30,000 | 4,080 | 5.7 in 100 s | 0.78 in 20 s | 9 timed out after 5 s | a third within 100 s |

- At 60,000/s, 11% of the requests took over 100 ms before the cut and 9% after it, so the noise hides the failover's own cost.
- At 120,000/s the backlog began before the cut. The cluster served the whole rate on average, and the first client's backlog had drained 30 s after the cut.
- The zone's loss stalled nearly all traffic for about 1.5 s. The zones had no added delay beyond the 2 ms between any two machines. The cause of the nine timeouts is unknown.
- **The detector's change was not enough.** In 30 s of overload without a fault, it still deactivated 13,462 placements, and shards had one placement for 2.4% of the time. At 120,000/s,
  further machines were deactivated every 10 to 20 s, which is why that restore did not end. These logs were not examined. The next step would be to deactivate for
  delay only if doing so can empty the pools, which it did in none of these runs.

Two runs were spoiled. 12,000 connections did not open within the generator's timeout, and that failure killed the rack, so the next run (117,000/s on 380 workers) lost only its primary.

The goal is missed, and on such machines it cannot be measured to 0.1 s. What the runs do show is that 0.5.0's outage is gone: no rack's loss failed a request, although 400 to
1,600 shards had one placement at each cut.
