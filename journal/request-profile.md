# The request path of 0.7.0

Row locks, isolation levels, witnesses, splits, global indexes and statement statistics had been added without a profile of the path after them.
The goal was three times the fair peer's rate at a third of its CPU time. It is missed. The last runs below find 0.7.0 as fast as 0.5.0, within their noise.

## Results

A 32-core AMD EPYC VM with nothing else on it ran d08fa77f and 0.5.0 (7e7f696) alternately, with the load generator of 0.5.0. Every answer was checked.
The host withheld CPU time in the second run of 0.5.0 and the first of d08fa77f. The baseline 682b8a3 and 16,000 shards were not run.

```sh
compare="bench/compare/compare.py --load-generator ../baseline/build/kintsugi --system peer=replicated-postgres"
$compare --system new=build/kintsugi --parcels 200000 --seconds 5 peak low-rates after-load
$compare --system new=build/kintsugi,busy_poll_us=0 --parcels 100000 --seconds 3 --server-cores 0-5 --client-cores 6-7 \
    reports keyed-reads batches    # and `batches` with --shards 960 and --shards 4000
```

| parcel mix, 16 server cores | d08fa77f | 0.5.0 | fair peer | roofline | goal |
|---|---|---|---|---|---|
| peak, 1,000 operations/s | 145 / 143 / 141 | 169 / 130 / 145 | 65 / 64 / 66 | 800 | 3 times the peer: missed, 2.2 |
| its CPU time per operation, us | 92 / 94 / 95 | 82 / 102 / 93 | 215 / 218 / 214 | 20 | a third: missed, 0.44 |
| the same at 5,000/s | 390 / 421 / 398 | 358 / 450 / 400 | 363 / 349 / 348 | | below the peer: missed |
| the same at 20,000/s | 259 / 268 / 263 | 250 / 283 / 256 | 309 / 282 / 278 | | met |
| 5 s after a bulk load, 1,000/s | 139 / 141 / 140 | 152 / 134 / 149 | not run | the peak | 80%: met, at this size |

The next table is server CPU time per statement, in ms, on 24 shards unless a row says otherwise. The three cluster sizes and the peer ran at the same time, on
six cores each. The peer's figures are those beside d08fa77f. Its rooflines are estimates: 4 us for a cached row, 5.5 us for a new row on each placement, and one copy of the table.

| statement | d08fa77f | 0.5.0 | fair peer | roofline | goal |
|---|---|---|---|---|---|
| join of two keyed rows | 2.3 / 1.9 / 1.8 | 1.7 / 2.2 / 1.8 | 0.31 / 0.31 / 0.29 | 0.04, as two operations | [a constant number of requests](narrow-snapshots.md); not run on 400 workers |
| `= ANY` with 100 keys | 4.8 / 3.8 / 3.7 | 3.3 / 4.0 / 3.4 | 0.93 / 1.08 / 0.91 | 0.4 | 1.5 times the peer: missed, 0.25 |
| `INSERT` of 1 row, 960 shards | 1.06 / 1.12 / 1.08 | 0.94 / 1.29 / 0.98 | 0.89 / 0.85 / 0.76 | | |
| `INSERT` of 100 rows, 960 shards | 24 / 22 / 21 | 23 / 33 / 25 | 5.6 / 4.6 / 4.7 | 1.1 | half a single insert per row: met, 0.2 |
| `COPY` of 100 rows, 960 shards | 24 / 21 / 22 | 24 / 33 / 22 | 5.1 / 4.8 / 4.6 | 1.1 | the same |
| `INSERT` of 100 rows | 13.4 / 11.5 / 11.3 | 9.9 / 12.7 / 10.4 | as above | 1.1 | |
| `COPY` of 9,000 rows | 193 / 161 / 166 | 127 / 154 / 129 | 304 / 216 / 222 | 99 | |
| its elapsed time | 64 / 52 / 52 | 45 / 53 / 46 | 279 / 198 / 210 | | |
| the same on 4,000 shards | 956 / 818 / 807 | 815 / 1,351 / 756 | | 99 | |
| its elapsed time | 197 / 175 / 170 | 178 / 294 / 161 | | | 4 times that on 24: met, 3.3; 5 in CPU time |
| report by day | 573 / 415 / 391 | 495 / 688 / 444 | 266 / 244 / 239 | 20 | at most the peer: missed |
| by an indexed column | 661 / 490 / 481 | 923 / 1,411 / 922 | 374 / 312 / 284 | 20 | missed |
| co-located join | 759 / 590 / 579 | 533 / 757 / 490 | 600 / 459 / 420 | 20 | missed |
| `LIKE` | 489 / 357 / 398 | 751 / 1,270 / 738 | 529 / 327 / 323 | 20 | missed, 0.9 to 1.2 |
| median | 114 / 106 / 97 | 163 / 221 / 200 | 32 / 23 / 24 | | missed |

The two goals that are ratios flatter the system. A single insert from six slow clients pays for all its wake-ups. And the large `COPY` on 24 shards has become slower:
in the undisturbed runs it takes **a quarter more CPU time than in 0.5.0**, the small batches a tenth to a quarter more, and the co-located join about 15%.
These runs were the last ones, so the causes were not profiled. Row locks and the hash aggregation are the suspects.

### The peak in five longer runs

The three runs above left the peak undecided. A 32-core AMD EPYC VM with nothing else on it, on a shared host, then ran 0.5.0 (7e7f696) and f4d42c64 alternately,
0.5.0 first and without a warm-up. Each checkout was built with `make build`, and `../start` is the checkout of 0.5.0.

```sh
/usr/bin/python3 bench/compare/compare.py --system k=build/kintsugi --load-generator ../start/build/kintsugi \
    --rounds 1 --parcels 500000 --seconds 10 peak
```

Withheld CPU time is how long the VM's CPUs waited for the host's during the whole command, which took 26 to 29 s with its bulk load.

| run | operations/s, 0.5.0 | f4d42c64 | server CPU per operation, us, 0.5.0 | f4d42c64 | withheld CPU time, s, 0.5.0 | f4d42c64 |
|---|---|---|---|---|---|---|
| 1 | 125,556 | 134,399 | 106 | 100 | 9.27 | 7.22 |
| 2 | 142,269 | 137,819 | 95.5 | 97.8 | 0.46 | 0.70 |
| 3 | 148,169 | 148,470 | 92.3 | 91.0 | 1.93 | 0.11 |
| 4 | 130,150 | 139,302 | 104 | 97.1 | 2.59 | 1.04 |
| 5 | 129,954 | 98,411 | 104 | 122 | 5.53 | 19.44 |
| median | 130,150 | 137,819 | 104 | 97.8 | 2.59 | 1.04 |

Both medians of f4d42c64 lie inside the ranges of 0.5.0, so these runs show neither a regression nor a gain. The runs of 0.5.0 alone differ by 18%, which could hide a smaller difference.
The fifth run of f4d42c64 is the slowest of the ten, and the host withheld twice as much CPU time in it as in any other.

## Profiles

From `perf record` on a busy Intel VM at 80f3a624, as shares of all nodes' CPU time. This and the later sections used builds with `-O1` outside the request path.

| % | 6 workers, 24 shards, saturation | 30 workers, 4,800 shards, 300 operations/s each |
|---|---|---|
| CPU time per operation | 83 us | 283 us |
| workers' loops: user space | 40 | 40 |
| of that: SQLite, storage, protobuf, shard logic, allocator | 9, 8, 5, 4, 2 | |
| workers' loops: kernel | 13 | 17 |
| SQL threads: user space | 19 | 14 |
| SQL threads: kernel | 16 | 12 |
| log syncs | 8 | 12 |
| replay | 4 | 3 |

I expected the new features to show. None of their functions has over 0.2%: statement statistics and the check for unconfirmed keys take 0.1% each. SQLite's interpreter is
the largest function in user space, with 3.3% and 1.9%. The only per-request loop over nodes, `AddPeerPositions`, visits a worker's links, which its copyset bounds.

The second column is the load of a worker at the target size. An operation there causes 5.7 context switches: 2.9 on a worker's loop, 1.7 on its sync thread, 1.0 on a coordinator
and 0.2 for replay. The loop takes about 58 us for each, mostly in the first instructions of hundreds of functions.

`= ANY` is flat too: a tenth is the B-tree search, and the rest is 24 shard requests and two round trips to each of six workers. In the `COPY` on 4,000 shards no function has 5%.
A worker has 1,333 placements there, more than `max_open_shard_count`, so SQLite's parser appears for the files that it reopens.
The co-located join spends 35% in searching each event's parcel. Scanning the parent instead would need row counts, because it loses if children are rare.

## Changes

| change | without | with | kept |
|---|---|---|---|
| A tick shares the wake-up of the load sample: context switches of the loop, relative to unchanged workers in the same run | 0.97 | 0.91 / 0.91 | Yes. |
| The same: the loop's CPU time | 0.97 | 0.94 / 0.94 | |
| Followers of many shards start replays only at the heartbeat: context switches of the replay threads, likewise | 1.02 | 0.78 / 0.76 | No: the loop's CPU time went from 1.01 to 1.03, and replay is later. |
| Program text in huge pages, at that load: the loop's CPU time, ms/s | 52.1 | 50.6, with 3% less traffic | No. |
| The heap in huge pages, likewise | 52.1 | 52.6, with 4% more traffic | No. |
| A snapshot's release travels with the next batch: `= ANY` from one client, ms | 1.42 / 1.83 / 1.63 | 1.40 / 1.80 / 1.56 | Yes. It saves a packet for each worker, but the gain is within the noise. |
| Values in registers, function lookup and `LIKE`, together: by day, ms | 478 (468-493) | 442 (418-460) | Yes. |
| The same: by an indexed column | 522 (519-528) | 483 (481-490) | |
| The same: `LIKE` | 426 (416-428) | 398 (390-406) | |
| The same: median | 111 (109-116) | 110 (99-115) | |

The first five rows give a third of 30 workers the change, because one build's CPU time drifts more between runs than these gains.
The others alternate between two running clusters, and give medians of five. The run with the snapshot's release also had the changes below it.

### Values in registers

In the reports, most samples of the function dispatcher, the hash aggregation and the cast were on 16-byte loads of a `ValueView` that had just been stored field by field.
The CPU cannot forward such stores, and at 24 bytes every view was passed through memory. A view is now two whole words. Functions are found by the low bits of their ids,
and `LIKE` searches for up to eight literal bytes instead of one. The three were not timed apart. I expected a quarter from the profile, and got 7%.

### Profile-guided optimization

A flat profile of cold code is the case for it, so I expected 15% at the low rate. cddb4a32 has the build script, which trains on a local cluster. On the AMD VM, alternating:

| | ordinary build | with a profile |
|---|---|---|
| peak, 1,000 operations/s | 140 / 132 / 140 | 139 / 138 / 147 |
| its CPU time per operation, us | 96 / 101 / 96 | 97 / 98 / 92 |
| the same on 30 workers at 300 operations/s each | 560 / 616 / 590 | 577 / 553 / 459 |
| build, s | 292 | 497 |

The ranges overlap, so it was removed. SQLite and protobuf are Debian's builds, and stayed as they are. Link-time optimization was not tried.

## Not built

| idea | why not |
|---|---|
| A direct B-tree path | All of SQLite is 11% of the mix, and the search itself would remain. |
| One prepare and one commit record for each worker | A shard's log must stay complete by itself: see [batch-inserts.md](batch-inserts.md). |
| Not waking a leader for its own sync before the follower's answer | It saves 4% of the context switches on paper, and needs a wake-up that can be requested late. |
| Fewer load samples without background work | 5% on paper, but the pacing of repairs rests on those samples. |
