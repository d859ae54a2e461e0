# Copies that omit equal pages, and mark lost ones

## Problem

A restart of either worker began a copy at byte 0 again. One bad page of a table closed a sole 5.3 GB placement for 12.5 s, and ended each of its repairs.

## Reusing pages

| option | result |
|---|---|
| Store the offset, and resume | Rejected: the source's snapshot does not survive its restart. |
| The target sends its hashes first | Rejected on paper: it must read its pages twice, or trust that they have not changed. |
| The source offers hashes, and the target keeps the pages that it has just compared | Chosen. Four blocks of 1 MB are in flight. Nothing on the target's disk is trusted, so a partial image needs no sync and no metadata. |

Both sides still read the finished part again. The network and the target's writes are saved.

The guess that this also makes a damaged follower cheap was mostly wrong. On six parcel shards of 67 MB, after a bulk load, two minutes of traffic and an unfinished index build,
only 0.6 to 1.8% of the two placements' pages were equal. So offers stop after 32 blocks with few matches. A follower that came from a recent copy does match.
Matching leaves by content at any page number was not tried.

## Lost pages

The scan runs on a snapshot, so the shard pauses only if something can be rebuilt. [Zeros failed as a substitute](bugs/damaged-page-blocks-repair.md) for a table's page.
The marker has the complement of a valid checksum, so every reader fails on it unless it asks for markers, as a copy and the scrub do.

- A read that meets one is no fault of the placement, or each such query would cause a failover and a copy. A write was one at first, which [never ended](bugs/lost-page-failover-loop.md).
- The activation sets `is_damaged`, which keeps the former placements listed. A file that an image with markers replaces is kept.
- **The first version lost rows.** It marked pages after `repair_grace_ms`, so a peer that rebooted for 12 s came back to a complete shard and stayed inactive. A tester, a model, found it.
  Pages are now marked only if no former placement can replay the log. Letting a returned placement replace marked copies was rejected on paper: each write that meets a marker causes a copy, which resets the log.
- More than 256 unreadable pages suggest a failing device that may recover, so they are not marked.

## A shard of 20 GB

`bench/scale/large_shard.py` damages one page of a sole placement, adds a worker, and kills the target at 40% of the copy and the source at 70%. One client updates and checks other rows.
One run each at 97b3fa1f, on a 32-core virtual machine with a load average of 50 to 150:

| shard | second placement after | sent twice | updates' p99 | slowest update, apart from the source's restart | that restart |
|---|---|---|---|---|---|
| 2.0 GB | 26 s | 0.43% | 54 ms | 77 ms | 0.36 s |
| 20.2 GB | 190 s | 0.10% | 41 ms | 244 ms | 0.85 s |

The two scans for damage took 33 and 45 s of the larger run: their result is not stored, so the restart repeats one. The copy after the second was abandoned once, because the scan had counted as the target's silence.
That timeout now starts with the copy; no test waits the 30 s that would show it.

## A second partial image

`test_a_copy_survives_a_restart_of_either_side` first failed in one of two runs: after its restart, the target began a second partial image. Reading the code showed two ways to that.

- The target's restart abandons the repair. If the worker hears of that before the next order, it removes its empty placement, and that discarded the partial image. Now only an installation or the expiry does.
- An abandoned transfer holds the file for up to 100 ms. A new one now waits up to a second for it.

The failed run's logs were gone, so which one it met is not known. With both changes it passed 10 of 10 runs, nine of them on two cores.

Lost pages are untested with three placements.
