# Packets and wake-ups at 400 workers

## Problem

At the target size a worker gets 170 to 300 operations/s over nine or more connections, so no two messages share a packet or a wake-up.
The virtual network of [the main job's machines](main-job.md) takes more CPU time than the nodes.

## Where they go (a078d397)

`bench/scale/fixed_costs.py` runs 40 workers with 160 shards each and nine coordinators on one machine, at 170 operations/s for each worker. A temporary
build charged each iteration of a worker's loop to its cause. All figures are per worker and second, from one run at a load average of 40. Coordinators' fixed
costs weigh ten times as much as they do with 400 workers.

| purpose | packets, all nodes | wake-ups of the worker | CPU time, ms |
|---|---|---|---|
| Reads and writes: requests and responses | 340 | 152 | 27.6 |
| Read confirmations | 255 | 113 | 8.6 |
| Pure ACKs between coordinators and workers | 143 | | |
| Entries and their results | 80 | 73 | 5.7 |
| Commit notices | 15 | 11 | 0.8 |
| Pure ACKs between workers | 62 | | |
| Log syncs: the thread, and the loop afterwards | | 332 and 76 | 13.5 and 4.4 |
| Replays and commits of files | | 24 and 16 | 4.2 |
| UDP heartbeats, also when idle | 286 | 67 | 12.4 |
| The heartbeat thread's test of the loop | | 59 | 1.6 |
| Load samples and ticks | | 88 | 4.4 |
| Reports to the primary with their pass over all placements, standby pings and feeds, also when idle | 20 | 7 | 2.7 |
| Iterations with several causes | | 30 | 5.1 |
| Coordinators' SQL threads | | | 30.8 |
| Raft, and coordinators' other threads | 60 | | 8.0 |
| **All**, without the clients' 510 packets | **1,251** | **1,024** | **131**, or 770 us for an operation |

So a quarter of the packets are independent of the load, not over half. An iteration that does nothing takes 27 us, and a confirmation 76, because every
wake-up finds cold caches. The real machines agree: at 67,000 operations/s a worker sent 870 to 1,040 packets/s, 266 of them heartbeats.
Each coordinator also received 3,000 to 4,300 observers' reports a second, a tenth of its packets, which one machine without noise does not show.

## Changes

With 15 coordinators, which stand for the 9 to 18 active SQL threads of the real cluster. One run each; packet counts repeat within 3%.

| | packets between nodes | of which pure ACKs | worker's loop: wake-ups; CPU time, ms |
|---|---|---|---|
| Proofs by the leader, as under load before | 1,380 at 168 operations/s | 351 | 591; 62.5 |
| The same with delayed ACKs | 1,363 at 177 | 291 | 644; 65.1 |
| Parallel confirmations | 1,377 at 172 | 336 | 537; 55.5 |
| Both | 1,269 at 167 | 247 | 531; 54.9 |

**Delayed ACKs.** I expected an ACK for each response that no request follows within 40 ms, which is 45% of them. It was 70%. Once a delayed ACK has timed out, Linux
acknowledges at once, until a send follows a receive within 40 ms. A send after a pause now clears `TCP_QUICKACK`. Only channels between nodes do that, so the
load generator stays an ordinary client. The 40 ms cannot be raised by a socket option.

**Parallel confirmations at any load.** A SQL thread with between 64 calls and two per worker left the proofs to the leaders, to spare three coordinators. At the target size that is
nearly always. It costs a second round trip and a second wake-up of the leader, and its ACKs travel on links that are even quieter. The price of the change is that
coordinators handle about a quarter more packets; `read_proof = "confirmation"` still moves them to the workers. A confirmation's timeout of 50 ms was below the p99 there,
and each timeout repeats a read. It now rises to 200 ms with the mean latency, and a follower that has let one expire is not asked again until it answers.

### Half as many heartbeats

The silence that an observer tolerates is a heartbeat's period plus its permitted lateness, and it looked only in its own ticks. So detection took two uniform delays of up to 15 ms.
With a period of 30 ms and a timer at the exact deadline there is one of up to 30 ms: the same mean and maximum. The timer is needed only if a deadline precedes the next heartbeat, which a longer
round trip or recent jitter rules out. Workers do this from 32 on. In a smaller cluster one worker has a large share of the traffic, and heartbeats are few.

| | every 15 ms | every 30 ms |
|---|---|---|
| UDP packets per worker and second | 285 | 151 |
| CPU time of the heartbeat thread, idle; loaded, ms | 9.4; 10.6 | 7.3; 7.8 |
| Three of four observers report `SHORT_SILENCE`: mean; maximum of 200 simulated runs, ms | 33.7; 46.0 | 31.5; 47.1 |
| The same for `SILENCE` | 85.4; 96.6 | 82.9; 98.5 |
| 40 processes, a rack of five stopped: most; all are suspected, mean of 14 stops | 34.0; 39.9 | 32.3; 42.9 |
| Three of four observers report a packet loss of 5%: mean of 50 runs | 381 | 780 |

The last row is the price, with 3 ms for a rack's last worker. With the longer period forced on its six workers, `detect_slow_worker` missed its deadline of a second in 8 of 160 seeds for that reason.

| not built | why not |
|---|---|
| Two observers instead of four | One slow or lost neighbour would leave no agreement. |
| The short period again after a loss | An observer takes a peer's longer period for a longer `failure_timeout_ms`, so it would find silences later just then. |
| Reports only to the voters | The other coordinators need the suspicions, to sample their clients' load faster. The voters would get as many packets as before. |

### Pings from one thread

The balancer and repairs kept most workers probed, and each of a coordinator's three SQL threads pinged each of them five times a second, unless it had other answers. The probes exist to find connections in TCP's
retransmission backoff. An idle connection that has answered has nothing to retransmit, so only the first thread keeps pinging. That one is always active, and its traffic replaces nearly all of its pings.
By calculation this saves a coordinator of 400 workers up to 4,000 pings a second, or 12,000 packets, less what the primary has since stopped requesting. It was not measured, because nothing keeps workers probed on one quiet machine.

### Later pings under load

A coordinator pinged a worker after 70 ms without an answer, and after 100 ms had its followers probe it. On noisy machines 1 to 8% of the requests took over 100 ms at saturation, and the packets go to the workers that have the
least CPU time. The suspicion only starts a timeout of up to 1.5 s there. So under load both now come 40 ms later for each further 100 nodes, up to 400. Heartbeats find a silent rack long before either.
The gain was not measured: one machine does not reach that load with 200 nodes.

### Together

a078d397 against the delayed ACKs, confirmations and heartbeats, alternating, with nine coordinators and at load averages of 46 to 207. Both request confirmations in parallel here, because few calls are in flight.

| per worker and second | before | after |
|---|---|---|
| packets between nodes at 170 operations/s | 1,251 / 1,253 / 1,232 | 1,045 / 1,031 / 1,000 |
| at 300 | 1,693 / 1,676 / 1,638 | 1,444 / 1,452 / 1,479 |
| CPU time of all nodes at 170, ms | 107 / 120 / 112 | 106 / 101 / 96 |
| at 300 | 150 / 138 / 139 | 138 / 139 / 130 |
| six workers, 192 connections: 1,000 operations/s, while the load average fell from 105 to 63 | 30 / 69 / 98 / 138 | 40 / 66 / 80 / 152 |
| their CPU time for an operation, us | 124 / 86 / 85 / 77 | 110 / 89 / 83 / 76 |

## Tried and not kept

**Workers that sleep between batches.** They do so only if two packets arrive within the interval, which they do not at this size. A temporary build forced an interval on 20 workers
at 300 operations/s each, alternating within one run. I expected 13% from 2 ms. But a request's own cache misses remain, coordinators wake more often, and workers send more pure ACKs.

| interval | wake-ups of the worker's loop | CPU time of all nodes, ms | packets | median latency, ms |
|---|---|---|---|---|
| none | 811 / 841 / 877 | 164 / 180 / 166 | 1,748 / 1,763 / 1,791 | 2.0 / 1.2 / 0.9 |
| 2 ms | 481 / 484 / 484 | 158 / 168 / 157 | 1,815 / 1,815 / 1,830 | 2.5 / 2.5 / 2.4 |
| 4 ms | 242 / 242 / 242 | 155 / 141 / 148 | 1,823 / 1,782 / 1,833 | 4.3 / 4.2 / 4.1 |

That is 5% and 13% of the CPU time, for more of the packets that limit the real machines. The sleep would also count as the loop's delay, by which leaders are balanced.

**Later probes of a slow follower.** A leader probes after 20 ms without an acknowledgment. With half of 40 workers stopped for 45 of each 60 ms, waiting for a fifteenth of the peer timeout took
the data packets between workers from 86 and 80 to 78 and 78 per worker and second, under 1% of all.

## On 400 workers

5ab1f2a0 has other changes too, and lacks the later pings. The hosts withheld 17 to 25% of the CPU time, and up to 72% of one machine's, which hid any difference in saturation.

| at saturation | 1,000 operations/s | CPU time for an operation, us | 1,000 packets/s of all nodes |
|---|---|---|---|
| a078d397 | 90, 109 | 510 to 630 | 990 |
| 5ab1f2a0 | 86, 105, 101 | 460 to 545 | 730 |
| with `read_proof = "confirmation"` | 119, 95 | 440 to 510 | 740 to 840 |

## What stands in the way of 250 us

At 300 operations/s an operation still takes 450 us here. It needs 4.9 packets between nodes and five wake-ups, and each wake-up costs 27 us or more before any work.

| remaining item | size | why it stays |
|---|---|---|
| Read confirmations | A build that skips them sent 1,130 packets instead of about 1,460, and took 136 ms instead of 145 (one run each). | A lease rests on clocks. One round trip to a majority of the voters could prove all of a thread's reads at once, without them. But it needs Raft's rules for forgetful and replaced voters, and either a wait for every pending entry or a list of the shards that those change. It was not built. |
| Log syncs | 15% of the CPU time, and five wake-ups each. | An interval of 8 ms would save about a third of them, by calculation, and delay each write by 3 to 4 ms. |
| Load samples, ticks and the test of the loop | 5% at 170 operations/s. | They measure the loop's delay, which needs a wake-up at a known time. |
| Requests, responses and entries | Over half of the rest. | Nothing shares a packet without a delay of several milliseconds. |
