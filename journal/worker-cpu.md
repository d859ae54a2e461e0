# CPU per operation on the workers

## Problem

Workers took two thirds of the server's CPU. `storage_bench` runs the leader's part of the parcel mix in about
5 us, but the same statements took 22-30 us of user time in a cluster. The profile was flat, and led by functions
that do little but touch memory for the first time: page lookup, B-tree search and page copies.

Dependent random reads on this VM explain the difference (one run, other work running):

| working set | small pages | huge pages |
|---|---|---|
| 8 MB | 180 ns | 194 ns |
| 512 MB | 643 ns | 349 ns |
| 512 MB, six reads in one 4 KiB page | 1,747 ns | 1,304 ns |
| the same, after prefetching the page | 1,178 ns | 847 ns |

So the roofline of 8 us for SQLite, which came from one cached shard in a tight loop, is not this machine's. An
operation visits about four pages that are not in the CPU's cache, counting both placements, and each costs 1 us
before any instruction runs.

## Method

3 coordinators and 3 workers on 6 cores (12 from "Replay without check triggers" down), 12 shards, 250,000 parcels,
512 connections in a closed loop, 5 s, variants alternating.
The VMs share their host, and one binary's CPU time drifted by a factor of two within minutes. The
coordinators' code was equal within each comparison, so **workers' CPU divided by coordinators' CPU** is the
steadier figure. Compare only within one row.

| change, by itself | workers without, us | with, us | ratio without | with | kept |
|---|---|---|---|---|---|
| Our own `sqlite3_pcache`: hash map, second chance instead of LRU | 67.8 / 57.2 / 66.7 | 56.4 / 67.2 / 65.8 | 1.87 / 1.82 / 1.84 | 1.81 / 1.87 / 1.78 | Rewritten below. |
| Rollback journal by reference, and snapshots in constant time | 56.4 / 67.2 / 65.8 | 63.8 / 55.8 / 61.5 | 1.81 / 1.87 / 1.78 | 1.72 / 1.66 / 1.70 | Yes. |
| Larger jemalloc slabs for 4 KiB | 64.5 / 62.4 | 60.4 / 67.4 | 1.83 / 1.87 | 1.77 / 1.76 | No: the arena replaces it. |
| One jemalloc arena | 60.4 / 67.4 | 58.1 / 55.8 | 1.77 / 1.76 | 1.66 / 1.68 | Yes. Memory fell from 951 / 910 to 710 / 705 MiB. |
| Page arena, page headers beside their pages, and 32 KiB folios for the log (not alternated) | 58.1 / 55.8 | 36.7 / 31.8 | 1.66 / 1.68 | 1.44 / 1.41 | Yes. |
| Prefetching the whole page instead of its header | 36.7 / 31.8 | 35.9 / 30.0 | 1.44 / 1.41 | 1.39 / 1.32 | Yes. |
| Program text in huge pages | 44.5 / 42.4 / 46.2 | 43.3 / 43.9 / 39.3 | 1.41 / 1.41 / 1.43 | 1.43 / 1.46 / 1.39 | No. |
| A heap that never returns memory | 44.5 / 42.4 / 46.2 | 44.7 / 45.4 / 35.4 | 1.41 / 1.41 / 1.43 | 1.43 / 1.44 / 1.40 | No. |
| Replay without check triggers (replay threads' user time only) | 5.0 / 5.2 | 4.5 / 4.3 | | | Yes. |
| Commits of 8 MiB in the background instead of 2 MiB on the loop | 30.9 / 32.1 | 28.4 / 41.8 | 1.26 / 1.25 | 1.23 / 1.22 | Yes. The second run was disturbed by builds. |
| The values of a reference table in one buffer | 28.8 / 26.1 | 29.1 / 30.1 | 1.36 / 1.35 | 1.39 / 1.43 | No. |
| Followers replay 512 entries at once instead of 128 (6 workers) | 39.8 / 35.4 / 34.6 | 36.6 / 36.6 / 36.1 | 1.71 / 1.70 / 1.66 | 1.70 / 1.73 / 1.65 | No. |
| Heap on small pages, once the arena exists (with batching by load) | 15.8 / 19.7 / 22.3 | 19.0 / 22.4 / 22.2 | 1.52 / 1.46 / 1.34 | 1.43 / 1.38 / 1.37 | Yes. An idle worker fell from 34 to 29 MB. |

## What each change does

- **Page arena.** An earlier entry concluded that huge pages give nothing. They had hardly been in use: only 18% of a
  busy worker's 1.6 GB was in huge pages, because jemalloc splits one whenever it returns a free range in it. Pages now
  live in 2 MiB chunks that are mapped and unmapped whole. A thread faults the next chunks in, since one such fault
  takes up to 15 ms on a VM whose host has not yet backed the memory.
- **Page cache.** My guess was that the LRU list's writes made `pcache1Fetch` slow. Removing them gained nothing: the
  time moved to the hash map's control bytes, its slot and the page header, three serial misses. The second version has
  one bucket array indexed by page number, and the header in the same block as the page.
- **Rollback journal.** SQLite copied each page to its journal before changing it, although the page store holds that
  version. The journal now keeps page numbers and rebuilds a record when SQLite reads it. It must recompute the record's
  checksum: SQLite does not write a freed page at commit, so the cached and committed contents can differ, and a
  rollback stops silently at a wrong checksum.
- **Snapshots** copied the map of all changed pages on the event loop, four times a second during a scrub. Now a commit
  gives live snapshots the versions that it replaces.
- **Replay without triggers.** Constraints are triggers, and followers repeated them. The leader now marks a statement
  whose triggers changed nothing, and the effect digest still checks the replay. The first version gained nothing in
  the mix: switching the mode prepares all statements again, so it waits for 500 such writes in a row, and each commit's
  own `UPDATE` reset the count.
- **Larger commits** had been tried and reverted for their latency. They now leave the event loop, which limits the peak.

## Fewer log syncs

With 6 workers and 1,024 connections at saturation:

| least time between syncs | workers' CPU, us | operations/s |
|---|---|---|
| none, before event loops batched by load | 39.8 / 35.4 / 34.6 | 127,488 / 143,992 / 144,683 |
| 2 ms | 33.9 / 32.2 / 28.2 | 130,154 / 140,693 / 154,466 |
| none, with that batching | 25.9 / 26.5 / 25.3 | 138,012 / 150,530 / 163,323 |
| 3 batch intervals, at most 3 ms | 22.6 / 25.4 / 26.5 | 135,040 / 108,221 / 122,013 |
| 8 batch intervals, at most 3 ms | 23.4 / 23.9 / 24.2 | 123,871 / 130,087 / 132,519 |

A fixed interval would slow every lone client. An adaptive one saves 8% of the workers' CPU but costs 15% of the
throughput, so it was not kept.

## Not built

| idea | why not |
|---|---|
| Sharing buffers between SQLite's cache and the page store, or `xFetch` | Either needs one copy per changed page and commit, as now, because reverts and snapshots need the old version. It would save memory, not CPU. SQLite also clears a reused free page without journaling it, so there is no hook for copy-on-write. |
| `O_DIRECT` for the log | A 3 KB write and sync took 71 / 83 / 90 us of CPU in 1 MiB folios, 73 / 69 / 67 in 32 KiB folios, and 56 / 58 / 72 direct. The rest is the VM's cost of sleeping. Followers would need their own cache of records. |
| LTO and PGO | SQLite is Debian's build. Replication, RPC and protobuf code together are 6% of a worker's CPU. |
| Rowid tables for single integer keys | It removes one interior level, whose few pages are cached anyway. |
| Other generated SQL | The four parcel statements already compile to one index search each, with at most two function calls. |

## What is left

A profile before the replay and commit changes: sockets and wake-ups on the loop 20%, log syncs 11%, SQLite 26%, waiting
for pages in the page cache's lookup 9%, commit copies and checksums 6%, allocator 3.5%. Going much further needs a B-tree
that can search several keys at once, so that their memory misses overlap. SQLite's cannot.

## Bulk load

A trace of a load showed each row executed once on each placement, at 5.5 us: the eight streams interleave their keys, so
both B-trees take random inserts. Each `COPY` locks all shards, so the eight run in turn, each with a CPU-bound phase and
then 0.2 s in which the cores wait for the log. The first third of the time goes to parsing, at 0.9 us per row on the
one coordinator's two SQL threads. I first blamed the client for it.

16 cores for servers and clients together, 6 workers, 24 shards, 5.5 million rows, in rows/s:

| change, by itself | without | with | kept |
|---|---|---|---|
| All changes above (workers' CPU: 94 s, then 72 / 56 s) | 559,171 | 602,549 / 762,962 | Yes. |
| Large batches grow their log segment, instead of waiting behind the zeros of the next one | 670,504 / 750,153 / 755,402 | 830,750 / 775,219 / 786,534 | Yes. |
| Followers replay bulk entries at a low priority, to fill the idle phase | 830,750 / 775,219 / 786,534 | 796,315 / 809,416 / 753,385 | No. |
| Fragments of large entries are compressed (Zstandard, level 1) | 764,934 / 836,087 / 824,320 | 936,813 / 862,046 / 953,802 | Yes. |
