# Trade-offs that are built both ways

Each variant ran the checked parcel mix on new data, with 3 coordinators, 6 workers and 24 shards.
Variants alternated, and each cell lists all three runs. No run had a wrong answer or a lost write.

- **Loopback** is one 8-core VM, with servers on 6 cores, unless a table says otherwise. Its speed once
  drifted by a factor of two in four minutes, so compare figures at the same position of their cells.
- **Network** is ten 2-core VMs: one for each node, and one for the client. Traffic is tunnelled, with a
  round trip of about 3 ms and 50-100 MB/s for one stream. Latencies include the client's round trip.

```sh
bench/compare/compare.py --server-cores 0-5 --client-cores 6-7 --system LABEL=build/kintsugi,KEY=VALUE ... \
    --parcels 200000 --seconds 5 --rate 20000 one-client open-loop peak
# $run is defined in docs/benchmarking.md.
traffic=traffic,warmup=1,reference_writes=0,schema_change_interval=0
$run start,KEY=VALUE load,parcels=100000 $traffic,connections=1,pipeline=1,duration=4 \
    $traffic,rate=15000,duration=5 $traffic,duration=5 erase
# Repair, with the parcels and the rate that each table names:
bench/compare/compare.py --system ... --parcels PARCELS --seconds 6 --rate RATE kill-rack
$run start,KEY=VALUE load,parcels=PARCELS $traffic,rate=RATE,duration=6,fault_at=4,kill=rack-1 erase
```

Medians are at 20,000 operations/s on loopback and 15,000 on the network. CPU is per operation, at the
peak.

## Read proof and socket interface

Commit e78b211.

| | one client, read, ms | median read, ms | peak, thousand/s | CPU, us |
|---|---|---|---|---|
| **loopback** | | | | |
| `parallel_confirmation`, epoll | 0.24 / 0.19 / 0.21 | 1.35 / 0.87 / 1.08 | 96 / 110 / 104 | 50 / 43 / 46 |
| `confirmation` | 0.37 / 0.39 / 0.42 | 1.31 / 1.30 / 1.79 | 108 / 100 / 93 | 43 / 48 / 49 |
| `lease` | 0.16 / 0.18 / 0.26 | 0.76 / 0.94 / 1.39 | 113 / 104 / 92 | 42 / 47 / 48 |
| io_uring | 0.24 / 0.19 / 0.23 | 1.03 / 1.05 / 1.03 | 92 / 99 / 92 | 52 / 50 / 53 |
| **network** | | | | |
| `parallel_confirmation`, epoll | 5.4 / 5.8 / 6.3 | 9.6 / 11.3 / 11.8 | 66 / 61 / 60 | 64 / 67 / 68 |
| `confirmation` | 8.5 / 8.8 / 8.9 | 13.8 / 14.3 / 12.6 | 59 / 59 / 63 | 68 / 67 / 64 |
| `lease` | 9.1 / 8.5 / 8.5 | 10.2 / 9.8 / 10.0 | 60 / 62 / 65 | 67 / 65 / 63 |
| io_uring | 5.6 / 6.5 / 6.0 | 10.1 / 12.1 / 9.7 | 61 / 58 / 64 | 71 / 72 / 67 |

Commit 956b542, before batching by load, and on other machines:

| | one client, read, ms | median read, ms | peak, thousand/s | CPU, us |
|---|---|---|---|---|
| **loopback** | | | | |
| `confirmation`, epoll | 0.59 / 0.62 / 0.51 | 1.63 / 2.40 / 2.19 | 71 / 68 / 67 | 74 / 74 / 75 |
| `parallel_confirmation` | 0.32 / 0.41 / 0.33 | 1.54 / 1.46 / 1.62 | 69 / 76 / 72 | 73 / 70 / 70 |
| `lease` | 0.38 / 0.36 / 0.29 | 1.09 / 1.13 / 0.99 | 72 / 78 / 84 | 71 / 68 / 61 |
| io_uring | 0.56 / 0.48 / 0.43 | 1.78 / 1.49 / 1.45 | 77 / 68 / 80 | 67 / 74 / 64 |
| **network** | | | | |
| `confirmation`, epoll | 9.1 / 6.6 / 6.3 | 12.3 / 9.2 / 8.8 | 54 / 58 / 60 | 80 / 77 / 72 |
| `parallel_confirmation` | 4.9 / 4.4 / 4.1 | 8.4 / 8.6 / 7.1 | 61 / 61 / 67 | 78 / 74 / 70 |
| `lease` | 7.1 / 6.5 / 5.9 | 7.7 / 6.5 / 6.3 | 64 / 62 / 65 | 74 / 71 / 69 |
| io_uring | 7.8 / 7.1 / 5.9 | 9.6 / 10.1 / 9.5 | 55 / 55 / 52 | 78 / 75 / 79 |

**Parallel confirmation is the default.** It saves a round trip at low and moderate load, and needs no
clock.

- We expected the lease to be fastest for one client. On the network it gains nothing, probably because
  it lasts 40 ms and has expired before a slow client returns to the same pair of workers. Under load it
  is slightly ahead. Its 5-8% of peak throughput disappeared once requests were batched by load.
- We expected parallel confirmation to cost CPU with many workers, where batches are small. With 60
  workers and 480 shards on loopback (78884ce), it cost 224 / 225 / 206 us, against 257 / 254 / 244 with
  `confirmation` and 237 / 222 / 240 with `lease`.

**epoll stays.** io_uring won the echo benchmark (`event_loop.md`), and two of three loopback pairs at
956b542. At e78b211 it used more CPU in five of six pairs, and at 6568acb (16 server cores) in all three:
79 / 75 / 80 us against 77 / 71 / 75. Containers often forbid it.

## Commit strategy

Commit 956b542 has all three as `commit_strategy`. 547db8f removed two, because `log_first` adds kinds of
log entries.

| strategy | order of work |
|---|---|
| `per_batch` | Execute, log, and commit to SQLite after each batch. |
| `log_first` | Log, execute once durable, and defer commits. Only for single-key writes outside transactions. It has no effect digest and no work budget, and logs each version of the reference tables whole, up to 64 KiB. |
| `deferred` | Execute, log, and defer commits (`replication.md`). |

| | one client, write, ms | median write, ms | write p99, ms | peak, thousand/s | CPU, us |
|---|---|---|---|---|---|
| **loopback** | | | | | |
| `deferred` | 1.64 / 1.70 / 1.59 | 3.0 / 4.1 / 3.7 | 14 / 17 / 18 | 71 / 68 / 67 | 74 / 74 / 75 |
| `per_batch` | 1.93 / 1.69 / 1.91 | 7.2 / 5.0 / 4.7 | 25 / 20 / 18 | 70 / 70 / 64 | 73 / 73 / 79 |
| `log_first` | 2.06 / 1.51 / 1.74 | 3.8 / 3.1 / 3.7 | 19 / 12 / 19 | 74 / 76 / 72 | 69 / 70 / 72 |
| **network** | | | | | |
| `deferred` | 10.9 / 7.9 / 7.8 | 13.9 / 10.7 / 10.4 | 34 / 29 / 31 | 54 / 58 / 60 | 80 / 77 / 72 |
| `per_batch` | 10.4 / 9.4 / 8.0 | 13.3 / 15.8 / 12.7 | 36 / 40 / 38 | 54 / 57 / 59 | 81 / 77 / 75 |
| `log_first` | 8.7 / 7.9 / 8.3 | 12.6 / 13.4 / 12.2 | 38 / 38 / 40 | 53 / 60 / 59 | 80 / 73 / 75 |

**`deferred` stays.** The design expected a commit per batch to multiply the cost of a write. It costs no
measurable CPU, probably because a commit only publishes pages in memory, but it raises the median write
latency by about a quarter or more. `log_first` saves 3-6% of CPU on loopback and nothing on the network.
Part of that may be the digest that it omits, and it would be a second write path.

## Repair pacing and compression

One rack of three is killed. The restore includes the grace period of 2 s. The p99 is that of reads of
unaffected shards. A fixed rate is per worker, with `repair_yields_to_traffic = false`. No request failed.

| | disruption, s | restore, s | p99 before, ms | p99 during, ms |
|---|---|---|---|---|
| **1. network, 78884ce, 500,000 parcels, 35,000/s** | | | | |
| latency-driven, raw | 0.85 / 1.06 / 0.40 | 4.2 / 3.8 / 4.0 | 42 / 51 / 50 | 577 / 770 / 265 |
| latency-driven, LZ4 | 0.07 / 0.10 / 0.37 | 4.1 / 4.1 / 4.0 | 44 / 42 / 50 | 116 / 133 / 540 |
| 20 MB/s, raw | 0.24 / 0.20 / 0.05 | 9.2 / 10.7 / 10.0 | 48 / 44 / 41 | 171 / 166 / 66 |
| unpaced, raw | 1.57 / 1.45 / 1.30 | 4.3 / 4.6 / 3.8 | 51 / 52 / 84 | 1,687 / 1,244 / 1,409 |
| **2. network, f375298, 500,000 parcels, 35,000/s** | | | | |
| latency-driven, raw | 0.25 / 0.26 / 1.33 | 5.1 / 5.1 / 5.5 | 50 / 51 / 62 | 124 / 126 / 175 |
| latency-driven, LZ4 | 0.004 / 1.23 / 0.63 | 4.9 / 5.4 / 5.3 | 47 / 60 / 45 | 61 / 157 / 145 |
| 20 MB/s, LZ4 | 0.04 / 0.16 / 0.23 | 8.7 / 9.0 / 9.0 | 44 / 59 / 46 | 74 / 101 / 99 |
| unpaced, LZ4 | 0.03 / 0.61 / 0.18 | 4.8 / 5.5 / 4.8 | 54 / 66 / 56 | 83 / 130 / 114 |
| **3. network, f375298, 1,200,000 parcels, 20,000/s** | | | | |
| latency-driven, raw | 0.0042 / 0.0007 / 0.0026 | 9.3 / 9.1 / 9.4 | 36 / 36 / 33 | 58 / 60 / 54 |
| latency-driven, LZ4 | 0 / 0.0003 / 0 | 10.1 / 9.1 / 8.8 | 36 / 40 / 41 | 51 / 54 / 50 |
| 20 MB/s, LZ4 | 0 / 0 / 0.0004 | 17.9 / 18.0 / 18.2 | 37 / 35 / 37 | 43 / 43 / 42 |
| unpaced, LZ4 | 0 / 0.0001 / 0 | 8.6 / 9.0 / 9.4 | 37 / 35 / 38 | 49 / 50 / 51 |
| **4. loopback, 78884ce, 500,000 parcels, 35,000/s** | | | | |
| latency-driven, raw | 0 / 0.0001 / 0 | 2.6 / 2.6 / 2.9 | 65 / 54 / 62 | 41 / 61 / 41 |
| latency-driven, LZ4 | 0.009 / 0.083 / 0.0001 | 3.3 / 3.6 / 3.6 | 39 / 78 / 57 | 83 / 106 / 64 |
| 20 MB/s, raw | 0.002 / 0.007 / 0.003 | 8.9 / 8.8 / 10.3 | 49 / 30 / 41 | 62 / 46 / 63 |
| unpaced, raw | 0 / 0.21 / 0 | 2.6 / 2.6 / 2.6 | 41 / 30 / 30 | 36 / 164 / 23 |
| **5. loopback, f375298, 500,000 parcels, 35,000/s** | | | | |
| latency-driven, raw | 0 / 0 / 0 | 3.5 / 3.3 / 3.0 | 24 / 51 / 14 | 41 / 27 / 51 |
| latency-driven, LZ4 | 0 / 0 / 0 | 3.8 / 3.5 / 3.7 | 93 / 30 / 29 | 58 / 31 / 35 |
| 20 MB/s, raw | 0 / 0 / 0 | 8.8 / 8.9 / 8.8 | 11 / 27 / 47 | 29 / 44 / 53 |
| 100 MB/s, raw | 0 / 0 / 0 | 3.7 / 3.4 / 3.2 | 67 / 20 / 21 | 16 / 43 / 45 |
| unpaced, raw | 0 / 0 / 0 | 3.6 / 3.5 / 3.2 | 20 / 27 / 24 | 30 / 25 / 20 |
| **6. loopback, 12 server cores of a busy VM, f375298, 900,000 parcels, 95,000/s** | | | | |
| latency-driven, raw | 0.00001 / 0 / 1.00 | 3.7 / 3.7 / 3.3 | 36 / 45 / 69 | 47 / 34 / 466 |
| latency-driven, LZ4 | 0 / 0.002 / 0.0001 | 4.1 / 5.1 / 3.1 | 41 / 33 / 37 | 43 / 56 / 43 |
| 100 MB/s, raw | 0.013 / 0.0004 / 0.00003 | 4.8 / 4.5 / 4.5 | 38 / 44 / 49 | 72 / 49 / 44 |
| unpaced, raw | 0 / 0 / 0 | 4.1 / 3.8 / 3.7 | 39 / 35 / 55 | 45 / 35 / 32 |
| **7. loopback, 16 server cores, 02208f0, 500,000 parcels, 65% of saturation** | | | | |
| latency-driven, raw | 0.00006 / 0.00006 / 0.00013 | 3.6 / 4.3 / 4.1 | | 22 / 23 / 20 |
| latency-driven, LZ4 | 0.019 / 0.026 / 0.001 | 4.4 / 4.0 / 4.2 | | 49 / 57 / 29 |
| unpaced, raw | 0.178 / 0.235 / 0.125 | 2.9 / 2.6 / 2.4 | | 340 / 552 / 314 |

The cause of the 1.00 s in series 6 is unknown; compilers and tests shared that machine and its disk.

**Copies are compressed unless the target has a loopback address.** On loopback LZ4 slows an idle copy of
190 MB from 682 / 979 / 664 to 365 / 420 / 350 MB/s, and raises its CPU from 1.9 / 1.5 / 2.2 to
3.8 / 3.5 / 4.0 s/GB (f375298). On the network it costs no restore time, and won eight of nine pairs on
disruption, which ranks first. A compressed copy thus misses the goals for an idle copy.

- Series 1 suggested a gain of eight times. That did not repeat: 6e45270 sized a copy's window by its round
  trip, which probably removed most of the queueing that compression had hidden.
- Series 2 decides nothing. Four workers are close to saturation at that rate, and runs of one variant
  differ more than the variants do. Series 3 repeats it with spare capacity and longer copies.
- We wanted to choose by the speed at which chunks are acknowledged. The target's pacer delays
  acknowledgments, so a paced copy would look like a slow network, and compress when CPU is scarce. It was
  not built. A fast network between machines, where raw copies should win, was not available.

**Latency-driven pacing stays, on weak evidence.** No fixed rate suits both settings: 20 MB/s has the best
p99 on the network (1.2 times the healthy one, against 1.2-1.4), but doubles the restore there and
nearly triples it on loopback. Against no pacing, the controller won series 1, 4 and 7. From f375298 on we
could not tell them apart, probably because the window already limits a copy. It costs no restore time,
and it is the only limit that reacts to a slow disk. Its signal is the latency of log syncs, so it sees a
congested network only indirectly.
