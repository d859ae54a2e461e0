# Measurements of versions 0.4 and 0.5

Figures are from commit c918d56, beside version 0.3.0 (a2bf1b7). Each cell lists every run, and **bold** figures miss
their goal. The load is the parcel mix from an ordinary connection pool, with two copies, fsync and foreign keys.
No run had a wrong answer or a lost write. "This version" means that commit, from the development of 0.4.0.
The [cost of 0.5.0's fixes](#the-cost-of-the-fixes-in-050) is measured separately.
The figures predate row locks and the [cost-based failure detector](deactivation-by-cost.md).

*Disruption* is the number of requests that failed or took over 100 ms during an incident, divided by the offered rate.
[Benchmarking](../docs/benchmarking.md) defines the other terms and `$run`.

## The reference scenario

Twelve 2-core workers in 6 racks hold 10 GB each, with 128 MiB of cache, 500 MB of page cache and disks of 6,000
operations/s. One rack is cut off under load from 1,024 connections. The machines are virtual, on shared hosts, with a round
trip of about 3 ms over a tunnel that uses their own cores. The workers ran as root, and so had the
[real-time priority](../docs/architecture.md#threads) on which these figures depend. The runs are consecutive losses on one set of
machines. They do not alternate with 0.3.0, which cannot open upgraded data. No request failed.

```sh
$run reference,rate=26000 reference reference,rate=26000,drift=10
```

| | goal | this version | 0.3.0 |
|---|---|---|---|
| at 26,000 operations/s: disruption, s | 0.1 | 0.05 / **0.17** / 0.09 | 63.5 |
| restore, s | 40 (disk roofline: 19) | **83 / 88 / 121** | 64 |
| unaffected reads, p99 before, ms | | 42 / 47 / 44 | 196 |
| unaffected reads, p99 during, ms | 1.1x | **56 / 60 / 51** | 15,237 |
| saturation, operations/s | 82,000 (disk roofline: 62,000) | **49,400** | |
| at 65% of that: disruption and restore, s | 0.1, 40 | **0.35, 135** | |
| at 26,000 with a moving hot set: the same | 0.1, 40 | **0.12, 122** | |

The survivors keep 1.6 of their 2 cores busy. Copies get only what traffic leaves, so the slowest machine sets the time to restore.

## One machine, with data in memory

A 32-core AMD EPYC VM runs 3 coordinators and 6 workers in 3 racks on 16 cores, and 192 connections on the others. There
are 24 shards. The systems alternate. PostgreSQL 15 is one server without a replica, with 64 connections.

```sh
compare="bench/compare/compare.py --system new=build/kintsugi --system old=../baseline/build/kintsugi"
$compare --system postgres=postgres --parcels 500000 --seconds 6 one-client peak pause-rack-and-primary
$compare --parcels 2950000 --seconds 8 pause-rack
```

| a silent rack at 65% of saturation | goal | this version | 0.3.0 |
|---|---|---|---|
| with the primary, 37 MB shards: disruption, s | 0.01 | 0 / 0 / 0 | 2.3 / at least 1.0 / 2.2 |
| the same: slowest request, ms | 100 | 67 / 50 / 49 | 845 / 1,040 / 885 |
| 200 MB shards: disruption, s | 0.01 | **1.7 / 2.2 / 2.3** | 1.3 / 0.6 / 0.9 |
| the same: slowest request, ms | 100 | **388 / 523 / 528** | 350 / 340 / 353 |
| the same: restore, s | 3 | **3.8 / 4.0 / 4.3** | 4.8 / 5.8 / 4.7 |
| the same: longest cutover wait, ms | 20 | 8.7 / 7.0 / 4.3 | 7.4 / 10 / 4.3 |

With 200 MB shards the disruption is worse than in 0.3.0, and the cause is not established.

| healthy | goal | this version | 0.3.0 | PostgreSQL |
|---|---|---|---|---|
| peak, 1,000 operations/s | 3x PostgreSQL's | **162 / 165 / 157 / 158 / 161** | 156 / 153 / 125 / 140 / 143 | 113 / 109 / 96 |
| server CPU per operation, us | a third of PostgreSQL's (roofline: 20) | **84 / 82 / 87 / 85 / 84** | 97 / 98 / 118 / 108 / 105 | 117 / 122 / 140 |
| one client, read, us | as 0.3.0 | **115 / 102 / 120 / 105 / 124** | 114 / 99 / 123 / 104 / 109 | 134 / 148 / 136 |
| one client, insert, us | as 0.3.0 | 574 / 549 / 600 / 552 / 551 | 546 / 532 / 583 / 595 / 558 | 395 / 405 / 416 |
| bulk load, million rows/s | as 0.3.0 | 1.14 / 1.15 / 1.07 / 1.00 / 1.16 | 1.04 / 1.30 / 1.09 / 1.09 / 1.11 | 0.24 / 0.24 / 0.24 |

Over half of the CPU time is the kernel's, for 4.4 packets per operation. Delays that would share packets cost a pool of this size
more throughput than they save.

| command | figure | goal | this version |
|---|---|---|---|
| `$compare --shards 1 --parcels 132000 copy` | idle copy, MB/s | 750 | 926 / 898 / 931 |
| `$compare --parcels 100000 --seconds 6 --rate 5000 backup-pause-rack` | slowest request beside backups and a silent rack, ms | 100 | 50 / 43 / 48 |
| `bench/scale/target_size.py --workers 1000` | killed rack of 6,400 tiny placements: disruption, s | 0.01 | **0.013** |
| | restore, s | 60 | 12.5 |

The last command's figures were measured without heartbeats, which take about 1% of a core per worker.

## The cost of the fixes in 0.5.0

An otherwise idle 32-core AMD EPYC VM ran these two commits alternately, both with the load generator of 0.4.0:

```sh
$compare --load-generator ../baseline/build/kintsugi --rounds 1 --parcels 500000 --seconds 10 --rate 80000 peak kill-rack
```

| | 0.5.0 (236d5a5) | 0.4.0 (56e6eb3) |
|---|---|---|
| peak, 1,000 operations/s | 144 / 160 / 150 | 173 / 161 / 160 |
| server CPU per operation, us | 93.7 / 84.9 / 90.5 | 78.7 / 84.4 / 84.6 |
| bulk load, million rows/s | 1.11 / 1.15 / 1.20 | 1.18 / 1.13 / 1.21 |
| a killed rack at 80,000 operations/s: disruption, s | 0 / 0 / 0 | 0 / 0 / 0 |
| the same: p99 of writes to its shards before the fault, ms | 31.8 / 5.2 / 6.6 | 39.5 / 11.1 / 5.05 |
| the same: that p99 during the incident, ms | 12.2 / 10.3 / 10.6 | 15.1 / 11.0 / 12.0 |
| the same: slowest request, ms | 23.9 / 19.5 / 23.6 | 30.2 / 20.8 / 21.0 |
| the same: restore, s | 2.9 / 3.1 / 2.9 | 3.3 / 3.1 / 2.9 |

The median peak is 7% lower, and the median CPU time per operation 7% higher. The p99 before the fault varies too much between runs
to compare. The VM's CPUs waited at most 0.4 s for the host in each run. A commit on several shards also waits for one more log sync,
and takes one more round trip (e610bbb). This mix measures neither.
