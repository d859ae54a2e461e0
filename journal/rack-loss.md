# Losing a rack of 190 MB shards

## Problem

At commit 7077570 a killed rack cost 0.43 / 0.33 / 0.56 s of traffic and took 15.8 s to restore. Requests
stalled at the fault, and again while repairs finished, and nobody knew why.

Three machines appear below. "Quiet" is a 32-core VM that ran nothing else, with 16 server cores. "Small"
is an 8-core VM that also ran the clients, on a host whose speed varied by 30%. "Shared" is 16 cores of a
VM beside compilers. Most steps were measured once or twice, because one run takes two minutes.

## Diagnosis

A temporary trace logged each loop iteration over 15 ms with its CPU time, page faults and context
switches, each loop's utilization, slow log syncs, and every repair stage.

| observation | cause |
|---|---|
| Peers saw the reset 60 ms after the kill on a restarted cluster, and 145-170 ms after a bulk load. The failover itself took 3 ms. | Linux frees the heap before it closes the sockets. Only 18% of the heap was still in huge pages. |
| With a 4 GB shard, some sockets closed after 17 ms and the others after 278 ms. | Probably the unlinked spill file, whose blocks are freed in between. Not isolated. |
| One iteration of 217 ms at the start of a repair, with no CPU time, no I/O and one context switch. | Probably the growth of the descriptor table, which waits for an RCU grace period. A test program stalled 27-48 ms at each doubling. |
| Main loops went from 75% to 90% busy while they copied only 70 MB/s each way. | Sockets and buffers of copies ran on the loop that serves requests. |
| A catch-up of 6,000 entries took 3 s: 0.5 ms each, against about 0.03 ms normally. | The target dropped the image from the page cache as it wrote it. |
| After a silent fault, clients queued for 8 s while the workers' loops were 68% busy. | Perhaps the load generator. See below. |

Wrong guesses: the promoted followers' cold caches and replay backlog did not show at the fault, and
leadership moves only a second after the last repair, so it was not the second stall.

## Changes

| change | machine | before | after |
|---|---|---|---|
| A second process holds the address space (e31558d) | small | reset after 145-170 ms; slowest request at the fault 249 and 374 ms | 18 ms; 60 ms |
| Copies on their own loop, and the image stays cached (1571da4; not separated) | small | disruption after the fault's second 6.5 s, restore 24 s, at 47,000/s | 0.004 s, 14 s, at 33,000/s |
| Log syncs may take 3 times as long instead of 1.5 (d407159) | small | restore 14 s, close to the minimum rate | 7.1 / 6.5 s, disruption 0.015 / 0.011 s |
| The three together (d64fb0c) | quiet | 0.43 s, restore 15.8 s | 0.084 s, 4.4 s |
| Factor 2 instead of 3, both with a slow start (f375298, 14 shards lost) | quiet | 0.70 s, restore 4.4 s | 0.0003 s, 5.6 s |
| Descriptor table reserved, spill file kept linked (d278dbb; with all other changes of that hour) | small, 4 GB shard | slowest request 402 ms | 137 ms |

The old controller started at full speed and tolerated 500 us, which any copy exceeds, so it gave one
burst and then stayed near its minimum. Targets with equal placement counts now take turns by incoming
bytes, because a fifth copy to one worker waited for a slot and added 1.3 s; that was not timed alone.

Lower CPU priority for the copy threads did not help (small, three alternating runs):

| | restore, s | unaffected reads' p99 during, ms |
|---|---|---|
| nice 10, kept | 6.6 / 6.9 / 7.0 | 54 / 32 / 51 |
| `SCHED_IDLE` | 10.6 / 5.5 / 8.6 | 57 / 32 / 59 |
| `SCHED_BATCH` with a 20 ms slice | 8.1 / 6.7 / 8.0 | 49 / 49 / 53 |

## The load generator's share

Requests that had waited for a stalled shard could use only idle connections. After a long stall the
client therefore kept about 1,024 requests outstanding, against 4,096 when it measured saturation. Since
4a211b3 they are pipelined like any other. This changes the measurement, not the product.

It gained nothing measurable. With the same servers (quiet, e78b211, one run each):

| disruption, s | old generator | new generator |
|---|---|---|
| killed rack | 0.013 | 0.010 |
| silent rack | 0.40 | 0.50 |

The run that prompted it (d64fb0c, 7.3 s of disruption) did not recur with either generator, so its cause
is not established. Its copies were held at their minimum rate, which points to a slow disk.

## One idle copy

190 MB on the small machine, five copies each, in ms of wall time and of CPU time:

| | wall | CPU |
|---|---|---|
| Start (4086987) | 351-400 | 600-660 |
| Copy loop, with the new controller | 629-645 | 560-590 |
| The same, once the target no longer took its own log syncs for traffic (31e6d21) | 253-278 | 440-480 |
| Direct writes of 1 MiB on a second thread (862351e) | 204-259 | 350-410 |
| Chunks of 512 KiB or 1 MiB, or a sync every 16 MiB: not kept, within the noise | 150-291 | 280-490 |

Caching every image failed: an idle copy ran at 167-295 MB/s for 6-11 CPU s/GB on a fresh VM with a
slow host, against 4.3-5.7 s/GB without caching, probably because a VM's first touch of each page is
expensive. So the source asks for caching only while the shard has logged an entry per 512 KiB sent.

## A rack that returns

Two things turned a return after one minute into full copies.

- The target dropped its log and continued from its file, which can be five minutes older than the
  fault. It now keeps the prefix that the source's epoch history shares (3c70ec1).
- 200 MB shards are rebuilt within seconds, and the returning worker then deleted its files. A grace
  period of minutes, as other systems use, would cost that long without redundancy. Instead the
  metadata remembers the displaced worker, which keeps its files, and the placement moves back by log
  (7babf94). At first any abandoned move ended that claim, so a staggered restart of the whole cluster
  left workers empty. Now only a failed or cancelled move does.

Large shards move back one at a time per worker (83a6336). At 30,000 operations/s with 50 MB shards, that
cut the requests over 100 ms from 0.019 / 0.066 s of traffic to 0 / 0, and lengthened the catch-up from
5.9 / 6.9 s to 9.3 / 9.8 s. At 65% of the small machine's saturation, with no core to spare, it did not
help: 9.4 s of traffic became 13 s.

## Pacing and timeouts

A latency factor of 1.5 gave 0.0003 s and a restore in 5.7 s in one run, beside 0.010 / 0.013 s and
7.2 / 6.5 s with 2. A lower factor cannot speed up a copy, so this shows the noise, and 2 stayed.

With a silent rack, 350 ms pass before the failover, and four workers then drain the backlog. At e78b211
the slowest request took 1.03 and 1.07 s. `failure_timeout_ms` stayed at 300, because Linux waits at least
200 ms before it retransmits a lost packet on a timeout.

In the quiet runs of that commit the unaffected shards' p99 was 8-9 ms before the fault and 36-42 ms until the
restore. The p99 of all requests was 16-27 ms in the grace period, with no copy running, and 11-14 ms after
the restore: four workers carry the load of six. So no pacing can reach the goal of 1.1x with three racks.

## A stall when the first repairs finish

Single runs with 190-197 MB shards had 0.00009 s of disruption at 0ec49ff (restore 5.6 s) and 0.010 s at
e78b211, so we believed that the goal was in reach. Three runs at db558dc gave 0 / 1.39 / 1.32 s. In both
bad runs the p99 rose from under 20 ms to 1 s in the fifth second after the fault, in which the first four
repairs finished, and stayed above 600 ms for three seconds. Unaffected shards were as slow as affected ones.

Our suspects were uncached new placements (862351e), the heap's small pages (97307d0) and batching by load
(c2759e5). Two runs on another VM did not stall, and `vmstat` showed no disk reads in them.

The first evidence came from a healthy cluster: at 80,000 operations/s the median was 1 ms, but the p99 55-104 ms. A trace of
every loop iteration over 10 ms showed that nearly all were inside the page arena's `MapChunk`:

- The first touch of a huge page takes 8 ms on a VM whose host has not backed that memory.
- Each chunk was its own `mmap`, merged with its neighbour. That waits for faults in progress, and
  later threads wait for it, so 8 ms became 20-70 ms.
- All 48 placements committed in the same instant, once a second, and emptied the reserve of four
  prefaulted chunks. The event loop then had to map its own.

A catch-up fills a cold cache, so four at once empty the reserve in the same way. That fits the stall, but the stalled
runs themselves were not traced.

| healthy, 80,000/s, shared machine, three alternating runs | reads' p99, ms | slowest read, ms |
|---|---|---|
| before | 55 / 69 / 104 | 135 / 123 / 193 |
| Addresses are mapped 256 MiB at a time, and background threads leave two chunks to the loop (d40bcbf) | 14 / 27 / 19 | 63 / 96 / 73 |
| and each commit interval is random (accbfd3) | 5.7 / 17 / 13 | 15 / 29 / 35 |

A sender also shared its rate evenly among its copies, so all finished together, and their catch-ups coincided.
It now serves the oldest first. Receivers stay fair, because a chunk that waits there for 30 s fails its repair.

| killed rack, quiet, 74,000-88,000/s, alternating | disruption, s | restore, s | p99 of the worst second, ms |
|---|---|---|---|
| the changes above (8aa852d) | 0 / 0 / 0 | 6.0 / 5.4 / 6.3 | 24 / 24 / 18 |
| oldest copy first (ca34adf) | 0 / 0 / 0 | 4.7 / 5.5 / 5.6 | 16 / 16 / 62 |

On the shared machine the same comparison was lost in the noise: 0 / 0.045 / 0.0001 s and restores of 5.4-7.6 s, against
0 / 0.046 / 0.024 s and 5.9-11.6 s.

The primary's control loop took a whole core throughout a repair, because the Raft rounds of sole placements kept it
polling. Without polling it takes 0.4 (13d80f3).

With 4,000 connections the saturation is higher, and the bottleneck moves to the workers' event loops: see
[parallel execution](parallel-execution.md).

## What remains

At 9d9915a the saturation, and with it the offered load, is twice that of the last table. Two of three
[runs](measurements-0.3.md#losing-a-rack) met the goal. In the third, 12 repairs finished within one second, and the
p99 reached 300 ms. Oldest-first ordering acts only while the sender's rate is the limit, so it cannot separate copies
that a receiver holds back. That run was not traced, and its host was busy too. Not tried: one catch-up at a time on each
target, and a rate controller that follows the latency of requests instead of that of log syncs.
