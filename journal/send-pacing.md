# Fewer packets between nodes

## Problem

With 192 ordinary connections on one machine, b1c99da was 9% slower than 0.3.0. In the reference scenario a worker's
machine spent about 0.6 of its 2 cores on packets at only 2,200 operations/s, and the healthy median was over 20 ms on
a network whose round trip is 2 to 3 ms.

## Method

The VMs share their hosts, and one binary's throughput drifted by a factor of two within minutes. So a temporary build
read its parameters from shared memory, and the variants alternated within one run: every 0.4 s on one machine, and
every 3 s on separate ones. CPU time, waits for a core and context switches came from each thread's `schedstat`, and
packets by kind of connection from `ss -ti`. The machine-wide TCP counters misled us at first, because they count each
packet again inside the network's tunnel.

## Separate machines

Twelve 2-core workers and three 2-core coordinators, the reference data with 500 MB of page cache and no disk cap, at
26,000 operations/s.

I expected the coordinators' requests to be most of a worker's packets, and built pacing for them first. It changed
almost nothing: the median stayed at 19 to 21 ms, and sleeping whole loops for 2 ms raised it to 25. Counting by
connection showed why. A worker sent 1,100 packets/s to coordinators but 3,000 to its peers, for only 550 writes that it
led and 550 that it followed. There were two sources.

- **Proofs by the leader.** A coordinator repeated a read whose confirmation was 10 to 20 ms late, and left the proof to
  the leader. It also left all proofs to the leaders while it had between 64 and 96 calls in flight. That rule was meant
  for hundreds of workers, and this load is in exactly that range. Both add a round trip and packets when workers are slow.
- **Commit notices.** A shard takes a write every 37 ms, and told its follower the commit LSN after 20 ms without one.
  The follower answered each notice.

Each row adds to the one above. Client latencies are the median and range of six seconds, in three rounds. The read is
one client's, on the fastest coordinator's machine. Worker figures are the means of three workers, and packets include
pure acknowledgements but not UDP heartbeats.

| change | client p50, ms | client p99, ms | read at a coordinator, ms | a worker's packets/s | its syncs/s | its busy cores |
|---|---|---|---|---|---|---|
| none | 23.1 (20-30) | 82 (63-103) | 15.2 | 4,530 | 337 | 1.37 |
| Confirmations time out after 50 ms, or when the epoch changes; leaders prove only below 2 calls per worker | 15.9 (13-18) | 56 (47-120) | 6.7 | 3,990 | 464 | 1.33 |
| Commit notices wait 200 ms, and get no result | 15.5 (15-17) | 63 (47-71) | 5.9 | 3,570 | 458 | 1.32 |
| Pacing | 15.2 (14-15) | 52 (45-75) | 6.9 | 2,840 | 339 | 1.25 |
| not kept: always 4 ms | 15.8 (14-17) | 53 (38-64) | 7.5 | 2,480 | 263 | 1.16 |

The two changes of the second row were not measured apart. Their cost is that a read takes 50 ms instead of 15 while its
coordinator reaches the leader but not the follower.

### Pacing

A coordinator sends to each worker at most once per interval, which is up to a third of the mean latency of its calls,
between 0.5 and 4 ms. A long round trip or a worker that is short of CPU time therefore makes the batches grow. With 16
concurrent calls or fewer the interval is zero, and the first packet after a pause is never delayed.

The worker answers each batch at once. A later response, after a page read or a log sync, waits for the next batch's
answer. Log syncs keep the same interval. The delay is in the socket, below the protocol, where it equals network latency.

Sleeping the whole loop, as in [wake-coalescing.md](wake-coalescing.md), delays a read three times, and pacing once.

Pacing is a trade. It adds about 1 ms to a read and 2 ms to a write above, and frees 20% of a worker's packets and 26% of
its syncs for repair. On one machine with 6 saturated cores and 192 connections it cut data packets from 3.6 to 3.1 per
operation and gained nothing: 30,000 (7,000-47,000) operations/s against 33,000 (10,000-51,000) without it, on a host that
stole over a core. With 400 workers a connection carries too few requests to be paced.

### At 65% of saturation

The same machines with 400,000 parcels in memory, 1,024 connections, alternating. The host stole up to 1.6 of the client's 4
cores in the last two rounds.

| | b1c99da | with these changes |
|---|---|---|
| saturation, 1,000 operations/s | 53.9 / 55.9 / 41.3 | 63.6 / 56.2 / 51.6 |
| offered | 35.0 / 36.2 / 27.0 | 41.2 / 36.4 / 33.6 |
| reads p50, ms | 16.6 / 28.6 / 16.7 | 11.2 / 22.7 / 13.3 |
| writes p50, ms | 19.3 / 31.7 / 19.6 | 17.2 / 27.9 / 17.4 |
| packets that a worker sends per operation that it leads | 2.2 / 2.0 / 2.3 | 1.1 / 1.3 / 1.5 |

Three idle round trips are 7 to 10 ms, so that goal is missed. At 26,000 operations/s an ICMP echo from the client to a
coordinator already took 4.5 to 5.7 ms instead of 1.9 to 2.4, because the tunnel queues. A worker's loop also waited for a
core for a quarter of the time; [thread-priorities.md](thread-priorities.md) came after these runs.

## One machine

### The loss against 0.3.0

On 6 saturated cores the two profiles had the same entries with nearly the same shares. The page cache's lookup had 1.6%
against 1.8%, and memory accounting, work budgets and snapshot history had no entry above 0.2%. I blamed the new reference
index, but its 1.7% replaced 1.7% in other functions. The one clear difference was the heartbeat threads, with 3 to 4% of
the CPU time. On 16 cores a worker's loop also takes about 2 us more user time per operation, which no function explains.

### Too many SQL threads

Every loop is busy at saturation, because it spends its spare time on smaller batches. The balancer took that for overload,
and gave each coordinator a third thread. 16 server cores, 192 connections, medians of three slices:

| SQL threads per coordinator | 1,000 operations/s | CPU per operation, us | data packets per operation |
|---|---|---|---|
| 1, polling | 135 | 79 | 3.3 |
| 2, not polling | 145 | 86 | 4.3 |
| 2, polling | 153 | 87 | 4.4 |
| 3, polling: the balancer's choice | 132 | 114 | 4.9 |

A thread is now added only while an iteration takes 22% of a call's latency, or 0.5 ms. The first version multiplied the
utilization by that ratio. A coordinator then alternated between one and two threads: 140,000 / 138,000 / 132,000
operations/s, against 153,000 / 148,000 / 155,000 with two. It also cost 32 reading clients of one coordinator 6 to 10%; that
case was not measured again with the final, lower threshold.

Alternating runs of `bench/compare/compare.py --parcels 500000 --seconds 6`:

| | 0.3.0 | 55d5568 | PostgreSQL |
|---|---|---|---|
| `peak`, 1,000 operations/s | 150 / 146 / 140 | 159 / 159 / 157 | 109 / 102 / 94 |
| its CPU per operation, us | 101 / 103 / 108 | 86 / 85 / 87 | 122 / 132 / 143 |
| `pipelined-peak`, 1,000 operations/s | 278 / 284 / 273 | 301 / 302 / 290 | |
| one client's read, ms | 0.102 / 0.099 / 0.109 | 0.126 / 0.116 / 0.110 | 0.130 / 0.142 / 0.136 |
| one client's insert, ms | 0.52 / 0.51 / 0.57 | 0.60 / 0.59 / 0.59 | 0.42 / 0.42 / 0.46 |

### What did not help

With two SQL threads, in 1,000 operations/s. None of these is kept.

| change, by itself | without | with |
|---|---|---|
| Reno instead of BBR; no gain on separate machines either | 153 / 148 / 155 | 147 / 139 / 152 |
| Sending to workers before answering clients | the same | 139 / 142 / 150 |
| Handling a finished sync before the sockets | the same | 151 / 136 / 143 |
| A scheduler slice of 0.1 ms for the sync thread | the same | 153 / 138 / 152 |
| Padding that varies the segment size, against pure acknowledgements. They stayed at 0.28 per operation. | the same | 153 / 136 / 157 |
| Pacing at 0.1, 0.2 and 0.4 ms | 147 | 140, 140, 135 |
| Pacing peers at 0.3 ms; 0.5 ms between syncs | 147 | 144; 145 |
| Proofs by the leader, one per pair of workers and iteration | 147 | 120 |
| Sleeping all loops for 0.1 and 0.2 ms | 150 | 134, 115 |

| not built | why not |
|---|---|
| Unix sockets or shared memory between local nodes | A local cluster stands in for separate machines, and its figures would no longer say anything about them. |
| One connection for both directions between two workers | About 5% on paper. Closing it would make both workers remove each other. |
| A sync thread that takes the next batch by itself | It saves about 0.2 of a write's 2.3 ms on paper, for 60% more syncs. |
| One connection per coordinator, with a thread that sends to clients | About 8% on paper. |

### What is left

The roofline is 20 us. Of the 86, coordinators take 38, of which 28 are in the kernel. Workers' loops take 38, of which 18 are
in the kernel; replay takes 5 and log syncs 5. An operation costs 4.4 data packets, two of them the client's. With 192 requests
spread over 36 connections, a larger batch needs a delay, and in a closed loop every delay costs as much throughput as it saves.

At 50,000 operations/s the loops poll, so an operation costs 255 us against PostgreSQL's 150, for the same median.

## A worker at 300 operations/s

With 320 placements, a worker takes 303 / 315 / 316 us per operation, against 276 / 264 / 297 in 0.3.0, which has no heartbeats
(`--shards 960 --parcels 100000 --rate 1800 worker-cpu`). The goal of half is missed.

In a profile of b0a2ab8 on a slower VM, an operation caused 3.4 context switches on the loop, 1.8 on the sync thread and 0.3 on
the heartbeat thread. The protocol needs 2.75 of the loop's: the request, the follower's confirmation, and a write's entry, two
syncs and result. Over half of the loop's time was user time, ten times as much per operation as at saturation, in a flat
profile: every request finds cold CPU caches. Moving the heap of three of six workers to huge pages saved 2 to 4%, which is
within the noise. Removing the timers' wake-ups would save about a tenth on paper, and was not done.
