# Reading pages from the disk

## Problem

In the reference scenario a worker made about 3,300 disk reads per second for 940 requests and replayed writes on cold
keys. Rows of 790 bytes give `parcel_events` a fan-out of 5.5 and eight levels, so most reads were of interior pages.
Each shard had its own small SQLite cache, the pool's free memory cached nothing, and the kernel read ahead up to 8 MiB.
Transactions, opening a shard and catch-up read the disk on the event loop.

## Rooflines

The plan was to double the scenario's saturation by saving disk operations. Two runs showed that this was a wrong guess.
All figures are for twelve 2-core workers and 1,024 connections, on virtual machines whose network runs through tunnels.

| data | disk cap | operations/s |
|---|---|---|
| reference, before this work | 6,000/s | 34,802 |
| the same | none | 34,437 |
| reference, with the shared cache and read-ahead (and about 700 MB available, not 530) | 6,000/s | 35,935 |
| without `fill`, so with no disk reads | 6,000/s | 51,417 / 48,310 / 47,309 |

No change to reads can gain more than about 40% there. In the last row the median latency was 19 ms although no machine
was over 60% busy, so the network path is the probable limit.

A model replayed the scenario's cold keys on a real B-tree of one shard, under LRU with a worker's share of memory:

| pages read with a miss | neighbours stay cached | reads per cold request | KB |
|---|---|---|---|
| one | | 2.20 | 9 |
| 4 on each side | yes | 3.86 | 132 |
| 4 on each side | no | 1.80 | 59 |
| 16 on each side of an interior page, 2 before a leaf | no | 1.36 | 97 |

Read-ahead therefore loses unless unused pages are dropped again. Its gain comes from the load order, which puts a
subtree in the 20 pages after its root. A tree that grew at random has no such locality, so no fixed window is right.

## Options

| option | outcome |
|---|---|
| Direct I/O into the worker's cache | Rejected on paper: it gives up the operating system's 500 MB to avoid duplicating 30 MB. |
| A fixed read-ahead window | Rejected by the model. |
| Learn the window from the misses that follow a miss, by its distance from the previous page | Chosen. It learns without reading anything. |
| Price an operation at 5 pages instead of 16 | It then reads almost nothing ahead. |
| Probe with `RWF_NOWAIT` alone | A failed probe starts to read its page, which splits the window into three operations. `mincore` now comes first, for 256 reads after a miss. |
| Cache only the keys of interior pages | Rejected on paper: SQLite returns rows from those pages, and rewrites them in a split. |
| Warm a promoted follower | Not built. Replay has loaded each written key's path, and warming uniform keys costs the same reads as their misses. |

## Layouts

From `bench/storage/layouts.py`. Each cell is the share of interior pages, and the pages that a history reads beyond one lookup.

| layout | 110-byte rows | 770-byte rows |
|---|---|---|
| `WITHOUT ROWID`, 4 KiB (ours) | 3.1%, 0.37 | 16.7%, 1.89 |
| `WITHOUT ROWID`, 16 KiB | 0.8%, 0.08 | 5.0%, 0.46 |
| rowid table and key index, 4 KiB | 0.3%, 0.35 | 0.3%, 1.03 |

The format stays. Larger pages quadruple each changed page and each cached hot row. A rowid table needs two leaves per
lookup, and its figures hold only for rows loaded in key order: events that arrive over time need a leaf each.

## Gains on one 20 GB shard

`bench/machines/cold_shard.py` on 8 cores, with one placement, 128 MiB of cache, 500 MB of memory and 32 clients.
Cells are disk reads per request, for each run. Temporary switches turned the mechanisms off. Version 0.3.0 ran first,
because it does not start on a newer version's data, and each run's inserts changed the data for the next.

| 110-byte rows | status | history | insert |
|---|---|---|---|
| leaves needed | 1 | 1.22 | 2, with the foreign key's |
| 0.3.0 | 0.56 | 1.98 | 2.92 |
| no kernel read-ahead | 0.19 | 1.89 | 2.71 |
| and the shared cache | 0.26 | 1.86 | 2.67 |
| and predicted read-ahead | 0.18 / 0.24 | 1.59 / 1.63 | 2.62 / 2.66 |
| requests/s, 0.3.0 | 28,705 | 8,351 | 4,013 |
| requests/s, all changes | 47,774 / 45,574 | 14,186 / 15,295 | 5,371 / 5,061 |

| 770-byte rows (`parcels` is cached) | history | insert |
|---|---|---|
| leaves needed | 2.33 | 1, and 2 more in a split |
| 0.3.0 | 3.86 / 3.89 | 3.96 / 4.63 |
| no kernel read-ahead | 3.72 | 4.28 |
| and the shared cache | 3.79 | 3.49 |
| and predicted read-ahead | 1.47 / 1.61 / 1.69 | 2.57 / 2.35 / 2.05 |
| KB read, 0.3.0 and all changes | 19, and 73 to 90 | 28 to 35, and 44 to 67 |
| requests/s, 0.3.0 | 4,070 / 4,766 | 2,987 / 2,598 |
| requests/s, all changes | 9,464 / 8,851 / 10,981 | 3,898 / 4,443 / 6,037 |

The shared cache by itself saves no clear number of reads, because the operating system holds the same interior pages.
The 500 MB of the lowest interior level would fit if leaves were dropped from that cache after use. That was not tried.
Cached status reads of the second shard varied from 105,000 to 171,000/s, too much to compare builds.

Reading a group of replayed entries' pages together shortened a cold restart with 1,895 inserts from 0.75 / 0.67 / 1.17 s
to 0.40 / 0.49 / 0.41 s, alternating on a busy machine.

## Gains in the reference scenario

At 26,000 operations/s, per worker, alternating. Both have no kernel read-ahead, and every miss went to a thread.

| | reads/s | MB/s read | p99, ms | cores |
|---|---|---|---|---|
| without the shared cache, read-ahead and grouped replay | 2,448 / 2,465 / 2,423 | 10.3 / 10.6 / 10.3 | 85 / 91 / 81 | 0.75 / 0.74 / 0.73 |
| with them | 2,054 / 2,262 / 2,289 | 23.6 / 25.1 / 24.9 | 79 / 86 / 78 | 0.73 / 0.74 / 0.76 |

Single runs with 60 MB less memory gave 2,614 reads/s with neither mechanism, 2,777 with the shared cache, and 2,683 and
2,362 with read-ahead at 5 and 16 pages per operation. With 100 MB more, all changes gave 1,640: memory matters most.

## What the simulator's check found

Reporting every blocking file call on an event loop found more than the three known cases:

- Undoing a statement rebuilt the rollback journal from the shard's file. The journal now keeps those pages.
- Closing a private view, and an interrupted write, rolled back a whole transaction from the disk for a connection that
  was about to be closed. Both now skip that.
- A standby voter rewrote and synced its log. A dropped image or spill file was removed. A commit read the file's header.

Opening shards in the background caused a livelock, which one of 120 seeds showed: with more shards than
`max_open_shard_count`, a paced catch-up found its connection closed again at each admission. A new connection now stays
open until its first use, for up to 2 s.
