# The cost of a cold request

## Problem

The reference scenario saturated at 37,000 operations/s, and the goal was twice that. A worker spent 260 us of CPU time and
1.2 disk reads on each operation.

All figures are from half of that scenario: six 2-core virtual workers, 120 shards of 268 MB, and 512 connections in a closed
loop. It served 18,200 operations/s at the start. Hosts stole 2 to 17% of a core, and more from single workers. So variants were
switched inside one running cluster every 7 to 10 s, and figures compare only within one table row.

## Rooflines

Twice the rate is 6,100 operations/s for each worker.

| resource | capacity | need at that rate |
|---|---|---|
| disk operations | 6,000/s | 7,300 reads at the start, 5,300 now, and 1,000 to 1,800 writes |
| CPU | 330 us for each operation | 460 us at the start, of which 190 were outside the worker, mostly in the virtual network |

To find the fewest possible reads, we traced SQLite's page accesses in 120,000 operations on one such shard, and replayed them
against model caches. Each parcel needs about one leaf and two interior pages, because interior pages hold whole rows. That makes
about 950 MB for a worker. Of its 500 MB of available memory, 120 to 170 MB stayed free. Cells are reads per operation.

| admission to the cache | 300 MB | 450 MB | 450 MB, reading 19 pages at an interior miss |
|---|---|---|---|
| every page (LRU) | 1.34 | 1.06 | 0.82 |
| 15% of the misses, at random | 1.23 | 0.98 | 0.77 |
| the same, only for followers | 1.31 | 1.03 | 0.80 |
| by exact access frequency | 1.15 | 0.92 | 0.72 |

With 0.72 reads and 0.3 writes per operation, the disk allows 5,900 operations/s, and only if nothing else is a limit. So doubling
needs all of the disk, a perfect cache and much less CPU time, or a format with smaller interior pages. With 1,024 connections the
workers now reach the disk's cap at 5,200 operations/s each.

## Profile

Shares of a worker's CPU time, with obsolete pages already dropped:

| work | % |
|---|---|
| Page reads on the event loop: submission, filling and dropping the page cache, `mincore`, copies | 18 |
| The same in followers' replay | 21 |
| The rest of SQLite and our statement code, with repetitions after misses | 25 |
| Parsing the schema again after undone statements ([since fixed](resource-scheduler.md)) | 6 |
| Eviction | 7 |
| Sockets and messages | 9 |
| Log syncs | 5 |
| Commits, heartbeats and the rest | 9 |

No single item is large. Notifying the virtual disk costs about 20 us for each read.

## Each change

| change | without | with | kept |
|---|---|---|---|
| Drop obsolete versions of evicted pages from the page cache. Eviction files had taken 175 to 207 MB of it. | 1.25 / 1.27 reads per operation | 1.06, after 70 s | Yes. |
| Price a disk operation at 32, 64 or 128 pages instead of 16 | 1.25 reads, 26 MB/s | 1.04 / 0.95 / 0.96 reads, 89 / 148 / 184 MB/s | 24, which leaves bandwidth for repairs. |
| [Spread checkpoints over time](checkpoints.md#steady-checkpoints) | 25,000/s, falling to 10,400 after 140 s | 22,400 to 25,900/s for 260 s | Yes. |
| A thread submits each iteration's misses together; 512 connections | 24,300 / 25,200/s; 128 / 119 us on the loop | 25,800 / 25,800/s; 101 / 105 us | Yes. |
| The same, 1,024 connections | 31,200 / 31,700 / 30,800 / 30,800/s | 32,900 / 32,200 / 33,100 / 30,400/s | |
| The same, in a first test in which that thread had a low priority | 18,600 / 17,800 / 17,400/s | 17,300 / 17,900 / 17,100 / 17,800/s | |
| Prefetch 512 bytes of a cached page instead of all | 116 / 127 us on the loop | 120 / 119 | No. |
| Admit one page in 16 to the worker's own cache | 193 / 196 / 204 us | 195 / 194 / 204 / 205 | No. |

Fewer reads alone did not raise the rate at 512 connections: it stayed near 17,500 from 1.25 down to 0.75 reads per operation. That
loop was bound by latency, with half a core idle. The rate rose from 21,000 to 25,000 with fewer packets and read proofs between
nodes. Read-ahead also fades in a long run, from 70 to 20 MB/s. The probable cause is that a read stops at the first cached page.

## Not built

| idea | why not |
|---|---|
| `O_DIRECT` and io_uring into the worker's cache | The model gives 2.1 reads per operation without the page cache, and 1.3 at 200 KB per operation. |
| Direct reads for most misses, and the page cache for the frequent pages | The table above bounds its gain at 13% of the reads. By the profile it would also save about a tenth of the CPU time. |
| Suspending a statement on a fiber | A shard's one SQLite connection cannot run another statement meanwhile, so a shard would read one page at a time. |
| Walking the B-tree before the statement | It needs our own key comparison for every collation, and saves only the repeated part of the 25%. |
| Caching only the keys of interior pages | It would leave about one read per cold leaf, but SQLite gives no signal when it uses the missing bytes. |
| Keeping changed pages as differences | Five minutes of them would fill the pool, and splits would still need eviction. |

## Result

Three alternating runs of 20 s each, after 20 s of warm-up, between 80d4647's storage code and 0b2280c. The newer build also has the
changes to packets, thread priorities and leader placement, which explain much of the gain. No run had a wrong answer or a lost write.

| | before | after |
|---|---|---|
| operations/s | 15,800 / 14,800 / 17,400 | 25,700 / 25,800 / 23,700 |
| p99, ms | 144 / 154 / 133 | 54 / 58 / 63 |
| reads per operation | 1.15 / 1.31 / 1.11 | 0.87 / 0.92 / 0.95 |
| worker's CPU time per operation, us | 311 / 333 / 256 | 259 / 268 / 283 |

That is 1.6 times, so the goal is missed. CPU time had been down to 190 us. Since the event loop has a higher priority it iterates
3,400 times a second, so a batch holds about one miss, and the reading threads take 47 us per operation instead of 30. Submitting on the
loop, or allowing only one batch at a time, was not compared again after that.

On one 20 GB shard with 110-byte rows (`bench/machines/cold_shard.py --warmup 10 --seconds 8`, 4 cores), alternating:

| | status | history | insert |
|---|---|---|---|
| leaves needed, at least | 1 | 1.22 | 2 |
| reads per request | 0.40 / 0.39 / 0.47 | 1.72 / 1.72 / 1.73 | 2.44 / 2.35 / 2.42 |
| requests/s, submitting on the loop | 5,493 / 10,568 / 10,215 | 3,106 / 2,976 / 3,492 | 1,232 / 1,278 / 1,305 |
| requests/s, a later build that submits on a thread | 12,628 / 11,096 / 9,488 | 3,984 / 5,064 / 5,548 | 1,687 / 1,665 / 1,270 |

Inserts take 1.2 reads per leaf, within the goal of 1.3. Histories take 1.4, because the lowest interior level does not fit in memory.
