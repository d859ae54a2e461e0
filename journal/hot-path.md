# The hot path, and the stall after a crash

Figures are from a quiet 32-core VM, with `bench/compare/compare.py`, variants alternating, all runs.

## Problem

The baseline spent 79 us per operation against a roofline of about 20, and a killed rack stalled some
requests for 300-400 ms although a connection reset should start the failover at once.

A profile on a busy machine put 60% of the CPU in workers. Of that, 45% was the main loop's user time
(mostly cache and TLB misses in `pcache1Fetch` and B-tree search), 23% its kernel time, 18% follower
replay and 10% log syncs. Coordinators spent 65% of their time in the kernel.

## CPU per operation

| change | without, us | with, us | outcome |
|---|---|---|---|
| Follower commits of 16 MiB instead of 2 (93c6ada) | 83.3 / 78.5 / 78.8 | 79.9 / 79.6 / 79.7 | Reverted. The healthy p99 rose from 11.6 / 12.9 / 10.8 to 14.4 / 20.2 / 18.7 ms. |
| Huge pages (500,000 parcels) | 80.7 / 79.5 / 83.8 | 80.5 / 77.9 / 83.2 | Within the noise. The guess that TLB misses dominate was wrong. |
| 2 SQL threads per coordinator instead of 4 (200,000 parcels) | 76.7 / 70.5 / 74.9 | 64.2 / 58.9 / 63.6 | Kept. |
| `batch_interval_us` 600 instead of 200 | the same | 70.9 / 68.6 / 71.7 | Not kept: the peak fell from 178,101 / 193,981 / 183,327 to 176,415 / 180,637 / 174,883. |

Fewer SQL threads give each connection to a worker larger batches. The peak rose to 195,784 / 212,070 /
197,794, and bulk load fell by 4-9%. A local cluster had counted the machine's cores instead of those
that it may use; only that was changed.

Wake-up coalescing (`wake-coalescing.md`) was not timed alone on the quiet machine. With it and
4 threads, 6568acb cost 79.5-83.8 us, so it shows no gain over the baseline at saturation.

Not tried: `O_DIRECT` for the log, shipping pages to followers instead of replaying, and a cheaper
page lookup. The goal needs a factor of 2.4 more, which no setting gives.

## The stall after a crash

Hypothesis: Linux frees a killed process's memory before it closes its sockets, so peers see silence
for a time that grows with the page count. Huge pages test this, as they make the freeing cheap. With
36 MB shards:

| | small pages | huge pages |
|---|---|---|
| 6568acb, huge pages in all nodes through `MALLOC_CONF` | | |
| slowest request in the second of the fault, ms | 267 / 203 / 246 | 75 / 77 / 91 |
| disruption, s | 0.089 / 0.046 / 0.073 | 0.00025 / 0.043 / 0.034 |
| 02208f0, `huge_page_threshold_bytes`, 2 SQL threads | | |
| slowest request, ms | 215 / 213 / 238 | 106 / 106 / 111 |
| disruption, s | 0.053 / 0.047 / 0.068 | 0.00006 / 0.00006 / 0.00013 |

The two bad runs with huge pages stalled for 520 ms while repairs finished, not at the fault.

Huge pages would inflate a small process, so a worker turns them on only above 64 MB. The allocator
still takes 6 MB of them before `main()`: an idle worker grew from 20 to 25 MB.

**It is not enough for 190 MB shards.** There the second of the fault has a slowest request of
571 / 573 / 534 ms and a p99 above 420 ms, and the disruption is 0.43 / 0.33 / 0.56 s. We did not find
out why. The candidates are the freeing of a heap several times larger, and the new leaders' cold
caches. The second stall, while repairs finish, is probably overload: 65% of six workers' capacity is
98% of four's, and a target then replays its backlog too. With 12 workers on the same cores and 36 MB
shards, disruption was 0 / 0.0028 / 0 s, and the unaffected reads' p99 went from 16.4 / 13.2 / 12.5 to
16.5 / 55.6 / 18.1 ms.

Considered and not built: a second process that shares the address space and outlives the worker, so
that the sockets close before the memory is freed. It would make the first cause independent of the
heap's size, but a node would no longer be one process. It was built later, and both stalls were
diagnosed: see `rack-loss.md`.
