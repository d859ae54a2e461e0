# 400 workers over direct connections

## Problem

With three coordinators and one client machine, direct connections stopped at 44,000 operations/s
([separate-machines.md](separate-machines.md)). The target is 120,000 through the loss of a rack, and 360,000 at
saturation. Coordinators can now be added, but one client machine cannot send that many packets.

All cluster figures here are single runs on virtual machines whose network is a tunnel that uses their own cores.
Their speeds differ by up to a factor of 2.

## Checked load from several machines

| option | verdict |
|---|---|
| pgbench on each machine | It checks no answer. |
| Generators that share one model over the network | Each request would cost more packets. |
| A range of parcels for each generator | Ten generators have ten times the hot keys, each a tenth as hot. |
| Each generator draws the whole arrival process and keeps its own parcels | Chosen. The sum has exactly one generator's key distribution. |

Each generator uses all coordinators, so a read is still checked against writes through the others. Percentiles
cannot be averaged, so the generators record every sample, and `kintsugi bench-merge` computes one report.

## What broke at this size

| finding | cause | change and gain |
|---|---|---|
| One of 50 workers found the new primary after 1.3 s, and its 78 shards waited for that. | A datagram was dropped while its host name was being resolved, and the election's three announcements were the first datagrams to each worker. Tests on one machine use numeric addresses. | Voters resolve names in advance, and the socket keeps a datagram until its lookup ends. In the next run all 380 survivors connected within 0.2 s. |
| With a killed primary, more than ten healthy workers of 100 were marked down. | They had just reached the candidate, and reconnected at its announcement. | They keep a recent attempt. None was marked down in the next run. |
| A new primary spent 44 ms on cache misses while it listed 128,000 placements for the workers. | One random lookup after another. | Prefetching: 8 ms. |
| 1,000 idle workers on one machine took 11 cores, against 1.0 in version 0.3. | UDP heartbeats, at about 1% of a core for each worker. | A machine with over 128 workers gets no observers. 200 idle workers then took 0.31 cores instead of 2.7; version 0.3 takes 0.13. |
| During a restore every SQL thread pinged every target five times a second: 57,000 pings/s at 30 threads. A request also caused a ping after 20 ms, which is below the median latency here. | Constants that suit 12 workers. | Any answer now replaces a ping, and the 20 ms rise to at most 60 with the send interval. This was calculated, and its gain was not measured. |
| A restore of 6,776 placements took over 40 s, in which 17,732 repairs finished. | Moves of an earlier rebalance used the same quota of starts. | Sources with repairs get the quota first. Not measured. |
| Two `COPY` statements into 64,000 shards took 80 s and deactivated about 40,000 placements, at five workers per core. | Workers stalled in their writes and two-phase commits. | Not fixed in the server. The benchmark's loader now writes 256 shards at a time. |

## The target size

Commit 91e9056. Forty 4-core machines ran ten workers each, in 20 racks. Six coordinators had 4 cores and 18 had 2.
Ten 2-core machines generated the load. An idle round trip was about 3 ms on such machines.

| coordinators that clients use | their cores | connections | operations/s | median read, ms |
|---|---|---|---|---|
| 3 | 12 | 2,560 | 64,000 | 37 |
| 11, with 380 workers | 32 | 5,120 | 99,000 | 44 |
| 24 | 60 | 10,240 | 159,000 | 59 |

Thousands of moves and repairs ran during each, after an earlier fault. With 50 workers, one 2-core coordinator served
15,400 operations/s on 1,024 connections, and four served 56,500 on 4,096.

**Wrong guess.** I expected growth to stay linear, because each coordinator adds a tunnel. But it also divides the
requests among more connections. With 50 workers a connection to a worker carried 280 requests/s, and the worker machines
sent 1.3 packets per operation. With 400 workers and 24 coordinators it carried 17 requests/s, nothing shared a packet, and
they sent 4.3, of which heartbeats are 0.7. A worker machine was as busy at 4,000 operations/s as it had been at 11,000.

| at 159,000 operations/s | CPU time per operation, us | of which in the nodes | packets per operation, both ways |
|---|---|---|---|
| worker machines | 700 | 370 | 9.1 |
| coordinator machines | 225 | 72 | 5.9 |
| client machines | 82 | | 2.8 |

That is 1.0 ms, so 240 fully used cores would serve 238,000 operations/s, and 360,000 need 363. The machines reached
about 70% busy and 9% stolen. The rest is lost in the tunnel's queues, or the pool was too small: a larger one was not tried.

Three coordinators took about 50 us per operation in their own processes, with 44 us in SQL threads. At 120,000 operations/s each
would need 2 cores and about 160,000 packets/s, and at 360,000 it would need 6 cores and 480,000. That is calculated; an
ordinary network card forwards several times as much.

### A silent rack with the primary, at 120,000 operations/s

| | the 10 s before | the 45 s after |
|---|---|---|
| median, p99 (ms) | 47, 119 | 57, 157 |
| p99 of unaffected shards' reads, writes (ms) | 118, 124 | 150, 157 |
| requests over 100 ms | 2.8% | 9.0% |
| failed requests | 0 | 16 updates on the primary's connections |

The rate was held, with no wrong answer and none of 1.8 million writes lost. The disruption was 4.0 s, against a goal of 0.05.
The healthy share of slow requests explains 1.3 s, because the load was 75% of saturation. The failover added 0.4 s in its
first two seconds. The other 2.3 s came with the repairs, the moves, and two more machines whose workers were suspected. One shard was
still degraded when the run ended.

The rack was suspected within 0.1 s of the election. But the 380 survivors needed 0.5 s to connect to the new primary, and the last
placement failed over after 0.7 s. A registration takes four round trips, through a machine that also serves clients.

An earlier attempt on the same machines was abandoned. One machine's workers were suspected of network delay 10 s before the
fault, so 19 shards had their only active placement in the lost rack, and were unavailable until it returned. Five of the
40 machines were suspected like that within five minutes.

## Left

- Workers could keep an authenticated connection to each voter, which would make a registration one round trip. The listener's limit of
  32 new connections per loop iteration may also matter. Neither was tried.
- Reference writes on one connection could not keep up with 4 per second. Each waits for 24 coordinators.
- A rebalance at this size swapped 51,000 leaderships within 10 s, some shards ten times.
- With 100 workers on a machine with a load average of 100 to 200, a bulk load failed over 6 to 371 placements in most runs, after 300 ms of
  silence. Version 0.3 did so in one run of six. Such loads took 1.4 to 5 times as long. The cause was not found.
