# Measurements of commit ef9f7c7

This commit preceded thread priorities, send pacing and leader balance. Its reference scenario was worse than that of 0.3.0.

Figures are from commit ef9f7c7, beside version 0.3.0 (a2bf1b7). Each cell lists every run, and **bold** figures miss
their goal. The load is the parcel mix from an ordinary connection pool, with two copies, fsync and foreign keys.
No run had a failed request, a wrong answer or a lost write.

*Disruption* is the number of requests that failed or took over 100 ms during an incident, divided by the offered rate.
[Benchmarking](../docs/benchmarking.md) defines the other terms and `$run`.

## The reference scenario

Twelve 2-core workers in 6 racks hold 10 GB each, with 128 MiB of cache, 500 MB of page cache and disks of 6,000
operations/s. One rack is cut off under 26,000 operations/s from 1,024 connections. The machines are virtual, on shared
hosts, with a round trip of about 3 ms over a tunnel that uses their own cores. Each run used another set of machines, which
ran 0.3.0 first and was then upgraded.

```sh
$run reference,rate=26000 traffic,connections=1024,threads=3,warmup=15,duration=15 reference
```

| | goal | this version | 0.3.0 |
|---|---|---|---|
| saturation, 1,000 operations/s | 82 | **37 / 36 / 38** | 36 / 31 / 37 |
| disruption, s | 0.1 | **87 / 71 / 85** | 59 / 63 / 59 |
| the same in the 45 s before the fault | | 0.7 / 0.7 / 0.4 | 0.4 / 6.8 / 0.6 |
| restore, s | 40 (network roofline: 18) | **90 / 85 / 93** | 59 / 62 / 60 |
| unaffected reads, p99 before, ms | | 109 / 107 / 79 | 89 / 1,697 / 92 |
| unaffected reads, p99 during, ms | 1.1x | **3,482 / 972 / 5,396** | 7,090 / 8,479 / 5,302 |
| a second loss at 65% of saturation: disruption, s | 0.1 | **143 / 126 / 58** | |
| the same: restore, s | 40 | **147 / 129 / 159** | |

The ten survivors carry the traffic, but not the repair beside it. Repair then yields too little to relieve them, and
enough to prolong the overload. `repair_yields_to_traffic = false` shortens such an incident, and raises its latency. The
[journal](resource-scheduler.md) has those runs.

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
| with the primary, 37 MB shards: disruption, s | 0.01 | 0 / 0 / 0 | at least 1.0 / 2.4 / 2.3 |
| the same: slowest request, ms | 100 | 83 / 65 / 63 | 984 / 899 / 835 |
| 200 MB shards: disruption, s | 0.01 | **0.43** | 0.69 / 0.67 / 0.71 |
| the same: slowest request, ms | 100 | **165** | 344 / 353 / 361 |
| the same: restore, s | 3 | **4.3** | 5.2 / 5.4 / 6.0 |
| the same: longest cutover wait, ms | 20 | 15 | 4.8 / 8.4 / 3.1 |

There is one run with 200 MB shards, because the bulk load of the other two failed with `40001` without any fault.

| healthy | goal | this version | 0.3.0 | PostgreSQL |
|---|---|---|---|---|
| peak, 1,000 operations/s | 3x PostgreSQL's | **121 / 115 / 119** | 131 / 126 / 132 | 95 / 89 / 93 |
| server CPU per operation, us | a third of PostgreSQL's (roofline: 20) | **125 / 129 / 127** | 115 / 117 / 113 | 141 / 151 / 145 |
| one client, read, ms | as 0.3.0 | **0.13 / 0.16 / 0.14** | 0.13 / 0.13 / 0.12 | 0.14 / 0.16 / 0.15 |
| one client, insert, ms | as 0.3.0 | **0.61 / 0.66 / 0.63** | 0.57 / 0.58 / 0.61 | 0.47 / 0.52 / 0.51 |
| bulk load, 1,000 rows/s | as 0.3.0 | 1,040 / 962 / 1,032 | 1,000 / 963 / 1,091 | 213 / 188 / 212 |

An idle copy of 201 MB (`--shards 1 --parcels 132000 copy`) ran at 800 and 969 MB/s; the goal is 750.
