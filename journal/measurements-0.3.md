# Measurements of version 0.3 and earlier

These used a client that knew of shards and pipelined its requests. Some commands no longer exist.

Unless a section says otherwise, figures are from commit 9d9915a on a 32-core AMD EPYC VM with 125 GB of
memory that ran no other load, on loopback. Servers have 16 cores and clients the other 16. Kintsugi runs
3 coordinators and 6 workers in 3 racks, with 24 shards, two placements, fsync and foreign keys. The
baseline is commit 682b8a3. PostgreSQL 15 is one server with fsync and no replica.

Systems ran alternately, under one load generator. Each cell lists all three runs, and **bold** figures
miss their goal. No run had a wrong answer or a lost write. The VM's speed varies by about a quarter, so
compare figures within a table.

[Benchmarking](../docs/benchmarking.md) defines the load and the metrics. Contended transactions are in
[transactions](#throughput-under-contention). The commands below use:

```sh
compare="bench/compare/compare.py --system kintsugi=build/kintsugi"
baseline="--system baseline=../baseline/build/kintsugi"
```

## Losing a rack

One rack of three is lost at 65% of saturation, so 16 of 24 shards of 199 MB lose a placement. Each
system's saturation is measured just before, with the same connections: 1,024 unless stated.

![Latency and repair progress through the loss of a rack](rack-loss.png)

The plot shows the first run with a killed rack, which has the median disruption.

```sh
many="--system many=build/kintsugi,--connections=4000"
$compare $baseline $many --parcels 2950000 --seconds 8 kill-rack
$compare $baseline --parcels 2950000 --seconds 8 pause-rack
bench/compare/plot_rack_loss.py build/compare/kintsugi-1-kill.json rack-loss.png
```

No request failed in any of these runs.

| killed rack | goal | Kintsugi | with 4,000 connections | baseline |
|---|---|---|---|---|
| offered, 1,000 operations/s | | 166 / 168 / 163 | 246 / 254 / 248 | 91 / 92 / 93 |
| disruption, s of traffic | 0.01 | 0.006 / 0 / **0.10** | **0.015 / 0.013 / 0.26** | 0.29 / 0.32 / 0.59 |
| slowest request, ms | | 238 / 66 / 781 | 189 / 182 / 515 | 578 / 691 / 1,523 |
| restore, s | 6.2 (roofline: 3.1-3.8) | **6.6** / 4.9 / 5.0 | **12.7 / 12.7 / 13.1** | 15.3 / 14.3 / 16.4 |
| server CPU per operation, repair included, us | | 82 / 83 / 84 | 59 / 57 / 59 | 123 / 123 / 120 |
| repair's share of the idle disk's write rate, % | 50 | **39 / 35 / 49.5** | **12 / 13 / 16** | 10 / 17 / 9 |
| longest cutover wait, ms | 20 at p99 | 8.7 / 12.1 / 10.8 | **22 / 32** / 18 | 16 / 24 / 19 |
| unaffected reads, p99 before, ms | | 8 / 8 / 13 | 26 / 25 / 26 | 10 / 24 / 10 |
| unaffected reads, p99 during, ms | 1.1x | **33 / 22 / 90** | **59 / 57 / 104** | 84 / 120 / 214 |
| unaffected writes, p99 before, ms | | 13 / 13 / 21 | 37 / 37 / 36 | 11 / 28 / 12 |
| unaffected writes, p99 during, ms | 1.1x | **59 / 29 / 251** | **85 / 82 / 134** | 82 / 93 / 255 |
| affected reads, p99 during, ms | | 31 / 21 / 72 | 60 / 58 / 107 | 280 / 309 / 313 |
| affected writes, p99 during, ms | | 62 / 31 / 268 | 86 / 87 / 137 | 232 / 267 / 307 |
| p99 of the worst second, ms | | 80 / 30 / 301 | 98 / 91 / 174 | 412 / 464 / 546 |

- The slowest second is among the last, when catch-ups coincide. In the third round, the VM also waited
  five times as long for its host's cores as in the others.
- Unaffected shards slow down because four workers do the work of six, and share their cores and one disk
  with the copies.
- Copies yield to traffic, which keeps them below half of the disk's rate. With 4,000 connections the servers use
  15 of their 16 cores during the repair.
- The restore's roofline is `repair_grace_ms` (2 s) plus 3.2 GB at the idle disk's 1.8-2.9 GB/s. Its goal
  is a tenth of Citus's 62 s, a figure from another run.

| silent rack | goal | Kintsugi | baseline |
|---|---|---|---|
| offered, 1,000 operations/s | | 173 / 175 / 154 | 95 / 94 / 94 |
| disruption, s of traffic | 0.5 | 0.24 / 0.25 / 0.25 | 0.25 / 0.26 / 0.25 |
| slowest request, ms | 1,000 (roofline: the timeout, 300) | 688 / 660 / 643 | 561 / 532 / 581 |
| restore, s | 6.2 | 5.9 / **6.4 / 7.2** | 16.9 / 15.5 / 17.7 |
| longest cutover wait, ms | 20 at p99 | 9.5 / 6.0 / 6.9 | 9.5 / 16.1 / 15.1 |
| unaffected reads, p99 during, ms | | 83 / 70 / 95 | 70 / 83 / 65 |
| unaffected writes, p99 during, ms | | 133 / 122 / 83 | 72 / 81 / 66 |
| affected reads, p99 during, ms | | 349 / 355 / 343 | 251 / 255 / 257 |
| affected writes, p99 during, ms | | 454 / 420 / 393 | 207 / 218 / 203 |
| p99 of the worst second, ms | | 482 / 474 / 471 | 406 / 392 / 412 |

The primary coordinator is killed at 65% of saturation, while clients use the other two. This is
`kill-primary` in the command for the [healthy cluster](#healthy-cluster).

| killed primary | goal | Kintsugi | baseline |
|---|---|---|---|
| offered, 1,000 operations/s | | 182 / 202 / 194 | 112 / 149 / 95 |
| requests that failed or took over 100 ms | 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| p99 before, ms | | 14 / 14 / 22 | 11 / 8 / 15 |
| p99 after, ms | | 17 / 15 / 19 | 12 / 8 / 14 |
| slowest request after, ms | | 41 / 40 / 54 | 26 / 16 / 30 |

## Repair

The tables of this section are from commit e78b211, on smaller or busier machines than the others. No
run had a failed request, a wrong answer or a lost write.

### A rack that returns after a minute

The rack is killed under 25,000 operations/s, and restarts with its disks 60 s later. At full speed its
185 MB shards have been rebuilt elsewhere by then, so they move back. In the second scenario a copy
takes 3 minutes, so the return cancels the copies. Servers and clients share one 8-core VM.

```sh
$compare --server-cores 0-7 --client-cores 0-7 --parcels 2800000 --seconds 8 --rate 25000 \
  return-rack return-rack-during-copy
```

| | returns after the repair | returns during the copies |
|---|---|---|
| placements caught up from logs | 16 / 17 / 16 | 16 / 16 / 17 |
| bytes copied to the rack | 0 / 0 / 8,192 | 0 / 8,192 / 0 |
| catch-up, s | 18.7 / 18.2 / 16.3 | 5.5 / 8.4 / 8.6 |
| copied to other workers meanwhile, MB | 2,955 / 2,953 / 2,954 | 992 / 990 / 995 |
| requests over 100 ms in the whole run, s of traffic | 0.16 / 1.37 / 0.83 | 0.0004 / 0.046 / 0.17 |

One run of the first scenario at 9d9915a, on 16 server cores, caught up 16 placements from logs in 4.3 s
and copied 8,192 bytes to the rack. No request took over 100 ms.

The 8,192 bytes are one empty shard. A catch-up does not yield to traffic: at 65% of this machine's
saturation, earlier commits had 6-13 s of slow requests ([journal](rack-loss.md)). A placement
is copied if its leader's worker logs more than `log_retention_bytes` during the absence.

### One hot shard

One shard takes the whole parcel mix, a quarter of it writes, and its follower is killed. The 4.4 GB
shard ran twice on an 8-core VM, at 65% of saturation. The 3-minute copy ran on 16 cores beside
unrelated work, so its latencies are noisy.

```sh
$compare --server-cores 0-5 --client-cores 6-7 --shards 1 --parcels 2800000 --seconds 8 \
  --rounds 2 hot-shard-repair
$compare,repair_bytes_per_second=1100000 --shards 1 --parcels 130000 --rate 5000 hot-shard-repair
```

| | goal or limit | 4.4 GB | 200 MB, copied in 3 minutes |
|---|---|---|---|
| offered operations/s | | 28,753 / 23,856 | 5,000 |
| restore, s | | 59.8 / 39.1 | 187 / 190 / 191 |
| cutover wait, ms | 20 | 2.9 / 5.1 | 0.6 / 13.1 / 2.3 |
| largest worker memory before the fault, MB | | 1,143 / 1,028 | 714 / 702 / 705 |
| the same after it, MB | cache + 100: 2,247 | 1,515 / 1,485 | 767 / 773 / 748 |
| largest log after the fault, MB | 1,074 retained | 1,089 / 1,087 | 147 / 153 / 153 |
| writes' p99 before, ms | | 21 / 38 | 13 / 7 / 36 |
| writes' p99 during, ms | | 63 / 93 | 15 / 34 / 75 |
| disruption, s of traffic | | 0.009 / 0.17 | 0.077 / 0.003 / 0.51 |

A third run of the large shard, on an earlier commit, had a cutover wait of **22.6** ms. One run at 9d9915a,
on 8 cores of the 32-core VM at 21,620 operations/s, restored it in 12.6 s with no disruption. Its cutover
wait was 1.3 ms, with at most 1,438 MB of memory and 1,077 MB of log.

## Healthy cluster

```sh
$compare $baseline --system postgres=postgres --parcels 500000 --seconds 6 \
    one-client peak unpipelined-peak open-loop kill-primary
$compare,--connections=4000 $baseline,--connections=4000 --system postgres=postgres,--connections=192 \
    --parcels 500000 --seconds 6 peak unpipelined-peak
$compare $baseline --shards 1 --parcels 132000 copy
```

| | goal | roofline | Kintsugi | baseline | PostgreSQL |
|---|---|---|---|---|---|
| *1,024 connections; PostgreSQL 64* | | | | | |
| peak, 1,000 operations/s | 3x PostgreSQL's: 290 | 800 | **289 / 287 / 282** | 146 / 168 / 145 | 97 / 118 / 94 |
| the same without pipelining | | | 226 / 237 / 234 | 142 / 172 / 127 | 89 / 123 / 106 |
| server CPU per operation at the peak, us | 1/4 of PostgreSQL's: 28 | about 20 | **46 / 46 / 47** | 87 / 75 / 85 | 114 / 95 / 112 |
| the same without pipelining | | | 62 / 58 / 59 | 90 / 74 / 98 | 148 / 106 / 123 |
| the same at 65% of saturation | | | 75 / 71 / 77 | 127 / 105 / 149 | 150 / 143 / 143 |
| reads' p50 there, ms | | | 1.7 / 1.5 / 1.7 | 3.4 / 2.5 / 3.0 | 0.25 / 0.23 / 0.23 |
| reads' p99 there, ms | | | 9.9 / 8.5 / 9.4 | 14 / 10 / 15 | 0.76 / 0.73 / 0.58 |
| writes' p99 there, ms | | | 15 / 14 / 15 | 16 / 12 / 17 | 2.5 / 2.4 / 1.9 |
| *4,000 connections; PostgreSQL 192* | | | | | |
| peak, 1,000 operations/s | 290 | 800 | 432 / 440 / 427 | 201 / 215 / 197 | 93 / 82 / 86 |
| the same without pipelining | | | 286 / 301 / 281 | 196 / 178 / 192 | 85 / 86 / 82 |
| server CPU per operation at the peak, us | 28 | about 20 | **32 / 33 / 33** | 65 / 64 / 66 | 133 / 146 / 137 |
| the same without pipelining | | | 48 / 49 / 50 | 69 / 74 / 69 | 167 / 166 / 173 |
| *Other loads* | | | | | |
| one client, read, ms | 0.235 | 2 round trips | 0.11 / 0.10 / 0.09 | 0.45 / 0.39 / 0.38 | 0.15 / 0.07 / 0.12 |
| one client, insert, ms | 1.1 | 3 round trips and a sync | 0.92 / 0.82 / 0.83 | 1.27 / 1.21 / 1.25 | 0.65 / 0.33 / 0.47 |
| bulk load, 1,000 rows/s | 866 | | 1,011 / 1,022 / 1,157 | 669 / 779 / 781 | 196 / 334 / 192 |
| bulk load of a single shard, 1,000 rows/s | | | 190 / 186 / 188 | 107 / 106 / 109 | |
| idle copy of 202 MB, MB/s | about 750 | the disk: 1,400-2,900 | 784 / **624 / 716** | 577 / 633 / 777 | |
| idle copy, CPU s/GB | 2 | | 1.83 / **2.23** / 1.83 | 2.82 / 2.54 / 2.52 | |

- Goals relative to PostgreSQL use its better connection count. Those for the other loads are relative to
  Citus figures from another run on such a VM.
- A connection has up to 4 pipelined requests, which run one at a time. With 1,024 connections, latency
  therefore limits the peak.
- The CPU roofline is an estimate from the costs of SQLite, sockets and the log; the peak's is 16 cores
  divided by it. The rest is [memory misses](worker-cpu.md), and
  [packets and wake-ups](wake-coalescing.md), which more connections share better. Batching
  them costs latency under load.
- A copy's time runs from the command to the activation. Copies between machines are compressed, and then
  miss both copy goals ([trade-offs](#trade-offs)).

### Beside Citus

Citus 13.2 on PostgreSQL 15 has 3 routing nodes, 6 workers, two copies, 64 client connections and no
foreign keys. Both systems ran on 6 cores of one 8-core VM, with 48 shards and 2 million parcels.
Kintsugi was at commit db558dc, which is slower than the table above.

```sh
citus="--server-cores 0-5 --client-cores 6-7 --system citus=URL,URL,URL,--no-foreign-keys,--server-pid=PID,..."
$compare $citus --shards 48 --parcels 2000000 peak one-client copy citus-copy
$compare $citus --shards 1 --parcels 132000 copy citus-copy
```

| | goal | Kintsugi | Citus |
|---|---|---|---|
| peak, operations/s | | 77,755 / 70,960 / 75,705 | 2,947 / 2,624 / 2,871 |
| server CPU per operation, us | | 67 / 71 / 68 | 1,990 / 2,234 / 2,042 |
| one client, read, ms | 1/2 | 0.29 / 0.29 / 0.26 | 0.68 / 0.58 / 0.74 |
| one client, insert, ms | 1/4 | **12.1 / 7.4 / 10.6** | 5.4 / 5.7 / 6.3 |
| bulk load, 1,000 rows/s | 2x | **265 / 272 / 273** | 175 / 208 / 214 |
| copy of one of those shards (68 and 96 MB), MB/s | | 200 / 111 / 205 | 68 / 71 / 68 |
| bulk load of a single shard, 1,000 rows/s | | 103 / 93 / 96 | 168 / 173 / 157 |
| idle copy of that shard (202 and 303 MB), MB/s | 10x | **629 / 596 / 550** | 71 / 68 / 66 |
| the same, CPU s/GB | 2 | **2.03 / 2.28 / 2.33** | 26 / 28 / 28 |

The inserts and the first copy ran seconds after the peak, during checkpoints that this commit did not
[pace](checkpoints.md#pacing).

## Other statement shapes

These figures are from commit a7e18ab. Servers had 16 cores of the 32-core VM and clients 4, while other
work could use its remaining cores and its disk. Each rate is 2 s of pgbench. Parcel statements have 32
clients on one coordinator. The others have 36 on three, or 9 for the two largest writes. A time is the
median of five single statements.

```sh
$compare $baseline --system postgres=postgres --server-cores 12-27 --client-cores 28-31 \
  --parcels 200000 --seconds 10 corners statement-sizes tls
```

The last two columns give the median speed relative to PostgreSQL's, in bold below one half. The last is
from a noisy 8-core VM whose nine nodes shared 6 cores; its runs, with the baseline for every row, are in
the [journal](slow-corners.md#all-runs-on-6-cores).

| | Kintsugi | baseline | PostgreSQL | 16 cores | 6 cores |
|---|---|---|---|---|---|
| cross-shard sum of 1,000 rows, /s | 23,389 / 22,400 / 21,988 | | 146,439 / 132,906 / 133,216 | **0.17** | **0.15** |
| multi-shard update of 50 rows, /s | 971 / 1,038 / 1,009 | | 67 / 5,403 / 5,031 | **0.20** | **0.08** |
| multi-shard update of 3 rows, /s | 10,112 / 11,450 / 11,368 | 5,864 / 7,480 / 7,686 | 30,568 / 23,384 / 28,510 | **0.40** | **0.28** |
| transaction of 20 inserts, /s | 4,140 / 3,459 / 3,350 | | 6,870 / 7,405 / 6,895 | 0.50 | **0.43** |
| transaction that locks and updates a row, /s | 14,413 / 17,209 / 14,294 | 15,409 / 15,802 / 17,650 | 24,168 / 20,377 / 21,661 | 0.67 | 0.75 |
| transaction of 1 insert, /s | 26,329 / 20,537 / 16,366 | | 28,002 / 30,019 / 29,800 | 0.69 | 0.75 |
| one shard, 36 clients, 3 reads and 1 update, /s | 18,252 / 19,646 / 16,807 | | 25,028 / 24,573 / 26,217 | 0.73 | 0.92 |
| `COPY` of 1,000 rows out, ms | 1.2 / 1.1 / 1.2 | | 0.95 / 0.92 / 1.1 | 0.78 | 0.81 |
| distinct count over 200,000 rows, ms | 95 / 128 / 105 | | 90 / 80 / 124 | 0.86 | 0.87 |
| simple protocol, parcel read, /s | 159,301 / 162,416 / 160,129 | 95,536 / 96,845 / 97,922 | 159,102 / 167,701 / 143,946 | 1.0 | 0.67 |
| insert of 10 rows with literals, /s | 25,026 / 27,870 / 12,897 | | 26,401 / 24,354 / 24,391 | 1.0 | 0.92 |
| TLS logins, 8 clients, /s | 346 / 362 / 339 | | 397 / 337 / 332 | 1.0 | 0.85 |
| simple protocol, 1 row, /s | 164,674 / 145,666 / 161,811 | | 163,534 / 148,868 / 156,807 | 1.0 | 0.78 |
| TLS, parcel read, /s | 163,977 / 149,261 / 148,232 | | 150,302 / 135,215 / 121,975 | 1.1 | 0.84 |
| unnamed statement, parcel read, /s | 174,731 / 188,926 / 182,221 | 101,067 / 94,100 / 95,599 | 164,630 / 183,078 / 130,645 | 1.1 | 0.81 |
| one shard, 150 clients, 3 reads and 1 update, /s | 38,513 / 44,865 / 39,378 | | 32,909 / 34,863 / 36,487 | 1.1 | 1.7 |
| sum of 200,000 parcels by depot, ms | 37 / 34 / 45 | 38 / 40 / 36 | 37 / 51 / 42 | 1.1 | 0.91 |
| unnamed statement, 1 row, /s | 155,866 / 166,726 / 169,867 | | 158,779 / 126,392 / 137,029 | 1.2 | 0.62 |
| 1,000 rows as a result, ms | 1.1 / 1.3 / 1.4 | | 1.5 / 1.7 / 1.7 | 1.3 | 1.4 |
| SCRAM logins, 8 clients, /s | 638 / 697 / 600 | 624 / 649 / 636 | 480 / 477 / 445 | 1.3 | 1.2 |
| unnamed statement, 100 rows, /s | 43,955 / 35,628 / 37,149 | | 32,520 / 24,155 / 27,244 | 1.4 | 2.1 |
| 200,000 parcels as a result, ms | 91 / 92 / 87 | 96 / 84 / 84 | 134 / 198 / 111 | 1.5 | 2.0 |
| 200,000 rows, sorted, ms | 302 / 419 / 337 | | 520 / 486 / 510 | 1.5 | 1.1 |
| insert of 1,000 rows with literals, /s | 640 / 601 / 587 | | 461 / 397 / 393 | 1.5 | 1.3 |
| simple protocol, 100 literals and rows, /s | 45,759 / 44,057 / 40,022 | | 30,324 / 21,456 / 28,794 | 1.5 | 2.1 |
| `COPY` of 200,000 rows out as CSV, ms | 68 / 98 / 91 | | 145 / 111 / 155 | 1.6 | 1.4 |
| SCRAM logins, one client, /s | 129 / 197 / 131 | 121 / 140 / 139 | 68 / 103 / 62 | 1.9 | 1.9 |
| `COPY` of 200,000 parcels out, ms | 90 / 90 / 106 | 97 / 68 / 90 | 180 / 148 / 200 | 2.0 | 1.8 |
| TLS, 200,000 parcels as a result, ms | 96 / 92 / 102 | | 262 / 178 / 217 | 2.3 | 1.5 |
| insert of 3 rows, /s | 19,482 / 24,386 / 22,700 | 17,726 / 20,853 / 19,014 | 9,654 / 9,817 / 10,810 | 2.3 | 2.3 |
| sum of 200,000 rows in 2,000 groups, ms | 22 / 21 / 21 | | 63 / 45 / 61 | 2.9 | 1.7 |
| top 100 of 200,000 rows, ms | 14 / 13 / 13 | | 51 / 59 / 56 | 4.2 | 3.4 |
| update of one hot key, /s | 26,212 / 37,745 / 29,266 | 26,615 / 31,201 / 24,636 | 1,904 / 2,060 / 2,243 | 14 | 15 |
| count of 2 million rows, ms | 3.2 / 3.2 / 3.8 | 3.3 / 3.2 / 2.6 | 100 / 154 / 142 | 44 | 34 |

- **Small work on many shards is slow**, because each shard has a fixed cost. The sum runs 24 statements
  in about 300 us of CPU time, against 110 us for PostgreSQL's one scan. Keep a table this small as a
  reference or plain table.
- **A multi-shard update** waits for two syncs in series, and logs two entries per shard on two placements.
- A transaction's statements each take a round trip to a worker. The one that locks a row is **9% slower
  than the baseline's** here, with overlapping runs; the cause is not established.
- With so few clients, coordinators and workers poll, which uses cores that would be idle. On 6 cores
  the workers do not.

### Many connections

The parcel mix, with one request at a time on each connection, on 6 cores of the 8-core VM.

```sh
$compare --system postgres=postgres --server-cores 0-5 --client-cores 6-7 --parcels 100000 \
  --seconds 10 many-connections    # PostgreSQL needs about 24 GB
```

| | Kintsugi | PostgreSQL |
|---|---|---|
| 100 connections, operations/s | 35,959 / 31,093 / 24,574 | 22,065 / 23,195 / 23,594 |
| 100 connections, p99, ms | 10 / 12 / 15 | 24 / 24 / 23 |
| 10,000 connections, operations/s | 45,875 / 44,646 / 47,309 | 4,824 / 4,975 / 3,574 |
| 10,000 connections, p99, ms | 291 / 281 / 262 | 8,558 / 6,310 / 8,798 |

## Steady state, overload and memory

This section's figures are from 8-core VMs on shared hosts, with 3 coordinators and 3 workers on 6
cores. Each long run was made once, and its cells list the five consecutive fifths of that run. Sizes
are those of the largest worker. The overload ran on 8 cores of the 32-core VM, at first beside other work.

```sh
compare="bench/compare/compare.py --shards 12 --server-cores 0-5 --client-cores 6-7"
kintsugi="--system kintsugi=build/kintsugi,--workers=3"
$compare $kintsugi --parcels 500000 --rounds 1 --seconds 1800 --rate 30000 steady-state  # fd3cb55
$compare $kintsugi --parcels 500000 --rounds 1 --seconds 1200 overload                   # 9d9915a
$compare $kintsugi --parcels 100 --seconds 5 idle-memory                                 # 9d9915a, on 16 cores
$compare $kintsugi,cache_size_bytes=201326592 --parcels 500000 --seconds 1 idle-memory   # d9bf2df
$compare $kintsugi,cache_size_bytes=201326592 --system postgres=postgres,shared_buffers=512MB \
    --parcels 2000000 --seconds 20 --rate 5000 limited-memory                            # 03a2ebb
```

| | goal | 30 minutes at 30,000/s | 20 minutes with 65,536 requests outstanding |
|---|---|---|---|
| failed requests, failovers | 0, 0 | 0, 0 | 0, 0 |
| thousand operations/s | no collapse | 30 throughout | 104 / 106 / 100 / 105 / 105 |
| p99 of the median second, ms | flat | **10 / 12 / 36 / 29 / 29** | 1,113 / 1,153 / 1,170 / 1,135 / 1,148 |
| p99 of the worst second, ms | | 26 / 60 / 118 / 88 / 70 | 1,706 / 1,863 / 1,792 / 1,782 / 2,151 |
| slowest request, ms | | 216 | 3,787 |
| CPU steal time, % | | 3 / 4 / 18 / 13 / 12 | |
| memory, MB | cache + 100: 2,247 | 1,418 / 1,534 / 1,643 / 1,700 / 1,723 | 1,649 / 1,872 / 1,980 / 2,002 / 2,061 |
| statement log, MB | flat | 730 / 1,091 / 1,091 / 1,091 / 1,091 | 1,091 throughout |
| redo files at their largest, MB | flat | **63 / 78 / 88 / 99 / 220** | **125 / 199 / 262 / 291 / 317** |
| shard files, MB | | 612 / 842 / 1,040 / 1,271 / 1,583 | 896 / 1,387 / 1,940 / 2,453 / 2,955 |

- The steady run's p99 follows the CPU time that the VM's host stole, so it does not show flat latency.
  At similar steal time, checkpoints **raise the median p99 by 5-24%**: from 9.4 to 11.6 ms in the seconds
  with under 5% of it. None of the ten worst seconds had checkpoint-level disk writes, over 45 MB/s in
  `vmstat` ([journal](checkpoints.md#pacing)).
- Memory grows with the data until the cache is full. A redo file exists only during a checkpoint, and
  grows with its shard, whose size bounds it.
- An idle worker with 8 tiny placements takes 27.7 / 27.6 / 27.9 MB on the 32-core VM (goal: 30).
- Loading 5.5 million rows by eight concurrent `COPY` streams, with a cache of 201 MB, takes at most
  287 / 282 / 285 MB on a worker (goal: 301). A statement that [cannot be split](../docs/transactions.md#limits)
  **exceeds the goal**: 490 MB for one shard took 1.6 GB.

### Data larger than memory

The whole machine has 2 GiB of usable memory, page cache included. Kintsugi's two copies take 6.3 GB, and
PostgreSQL's one takes 4.9 GB. Cells list three alternating runs.

| | Kintsugi | PostgreSQL |
|---|---|---|
| peak, operations/s | 22,682 / 23,658 / 23,379 | 22,302 / 22,002 / 22,445 |
| server CPU per operation, us | 206 / 199 / 202 | 217 / 225 / 225 |
| p50 at 5,000/s, ms | 2.1 / 2.1 / 1.2 | 1.9 / 0.7 / 1.1 |
| p99 at 5,000/s, ms | 12.4 / 12.9 / 7.3 | 11.1 / 3.5 / 6.4 |
| bulk load with these small caches, before memory is limited, rows/s | 89,050 / 93,234 / 99,157 | 125,081 / 137,280 / 128,279 |

## Lock fan-out

```sh
bench/scale/lock_fan_out.py    # commit 3f169b9, on an idle 8-core VM
```

20,000 shards on 6 workers reference one table. 200 repairs run at 300 kB/s per worker, under 2,000
checked operations/s, 10 reference writes/s and a schema change every 8 s. The modes alternate, three
runs each. No request failed, and no answer was wrong.

| `repair_mode` | disruption (s of traffic) | restore (s) | p99 of writes to other shards (ms) | p99 of reference writes (ms) |
|---|---|---|---|---|
| `online` | 0, 0, 0 | 4.4, 4.5, 4.4 | 15, 15, 14 | 9, 14, 14 |
| `block_writes` | 16.4, 16.5, 16.3 | 18.8, 19.1, 18.6 | 17,996, 18,448, 18,015 | 18,302, 18,629, 18,240 |

`block_writes` blocks no read, but the waiting writes occupy every client connection, so its
disruption includes the reads.

## 64,000 shards

```sh
bench/scale/target_size.py                  # commit fd3cb55; needs about 55 GB
bench/scale/target_size.py --workers 1000
```

All nodes and the client share one idle 32-core VM and its disk, as root. There are 20 racks and 64,000 tiny
shards with foreign keys and 200,000 parcels. One rack is killed under 5,000 checked operations/s, 10
reference writes/s and a schema change every 10 s. The two commands alternate, three runs each.
`tests/cluster/test_scale.py` runs a tenth of the first.

| | goal at 400 | 400 workers | 1,000 workers |
|---|---|---|---|
| start (s) | 30 | 1.2, 1.3, 1.5 | 3.4, 3.6, 3.6 |
| create the schema (s) | 10 | 0.48, 0.34, 0.37 | 0.54, 0.54, 0.48 |
| restart with data, until a count over all shards has answered (s) | 60 | 6.4, 7.0, 6.3 | 9.0, 11.3, 8.3 |
| idle cluster, 3 to 8 s after that count (cores) | 2 | 0.96, 1.11, 0.98 | 0.97, 0.97, 0.86 |
| peak memory of a coordinator after the restart (MB) | 500 | 111, 83, 115 | 170, 167, 120 |
| peak memory of a worker after the restart (MB) | | 94, 96, 93 | 53, 54, 54 |
| descriptors of a coordinator with 2 SQL threads | | 1,158, 1,116, 1,158 | 2,868, 2,868, 2,448 |
| descriptors of a worker, of which up to 49 are sockets | | 86, 86, 89 | 73, 71, 73 |
| a killed rack's 6,700 placements are inactive, without load (s) | 1 | 0.09, 0.09, 0.09 | 0.18, 0.13, 0.16 |
| 6,400 placements are restored, under load (s) | 60 | 8.3, 6.9, 6.8 | 9.3, 10.1, 9.3 |
| failed requests, wrong answers, lost writes | 0 | 0, 0, 0 | 0, 0, 0 |
| disruption (s of traffic) | 0.01 | 0.001, 0, 0 | **0.015, 0.0102**, 0.007 |
| p99 before the fault (ms) | | 5.9, 6.4, 5.1 | 16, 18, 16 |
| p99 from the fault to the restore (ms) | | 13, 14, 12 | 27, 31, 26 |
| slowest request (ms) | | 117, 95, 95 | 291, 292, 200 |
| reference write, p99 (ms) | 100 | 54, 38, 32 | 84, 98, 81 |
| add a column (s) | 5 | 0.03, 0.03, 0.03 | 0.05, 0.05, 0.05 |
| count over new, empty shards (s) | 5 | 0.44, 0.44, 0.35 | 0.59, 0.60, 0.65 |
| count over loaded shards (s) | 5 | 0.46, 0.42, 0.36 | 0.57, 0.64, 0.62 |
| the same after adding a column (s) | 5 | 0.46, 0.41, 0.47 | 0.73, 0.82, 0.65 |
| the first count of the new column, which migrates every shard (s) | 5 | 4.1, 3.5, 3.6 | 4.3, 4.6, 4.2 |
| the first count after the restart (s) | 5 | 3.1, 3.9, 2.3 | 1.7, 2.0, 1.4 |
| `ADD CHECK` (s) | | 3.1, 2.6, 2.5 | 2.9, 3.7, 3.1 |
| delete a row of a referenced table (s) | | 2.4, 3.4, 3.1 | 4.0, 3.9, 3.2 |
| first load, 11 rows per parcel (s) | | 31, 25, 24 | 30, 31, 29 |
| placements that failed over without a fault | | 1, 0, 0 | 0, 0, 0 |
| server CPU per operation before the fault (us) | | 1,121, 1,187, 1,056 | 1,430, 1,534, 1,383 |

The idle figure includes the commits that follow the restart's replay. The one failover was a follower that
answered but acknowledged nothing in time.

A coordinator has one connection to each worker per SQL thread, and the primary one more. Each
reference write is sent to every worker. Both therefore grow with the workers, and not with the shards.

### Growth with the shard count

```sh
bench/scale/shard_count_growth.py --rate 0 --shards 24 4800    # commit d9bf2df, three runs
bench/scale/shard_count_growth.py                              # commit e601cae, one run
```

12 workers share an idle 8-core VM, with 10 parcels per shard. At saturation the cost per operation
**grows by 1.7-2.0x**, where the goal is no growth:

| placements per worker | 4 | 800 |
|---|---|---|
| CPU per operation (us) | 66 / 67 / 69 | **134 / 117 / 118** |
| CPU per repair, idle cost included (ms) | 38 / 40 / 37 | 7.8 / 9.8 / 8.2 |
| peak memory of a worker (MB) | 121 / 128 / 120 | 296 / 295 / 298 |

Each shard has its own SQLite connection, compiled statements and pages, which leave the CPU's cache between
its requests. A worker also has more peers, up to `copyset_width`, so each message carries fewer writes. The
[journal](cost-per-shard.md#cpu-per-operation-at-saturation) has the profiles.

The target size has 320 placements and 300 operations/s on each worker. At that rate, where repeated runs
differ by up to 35%:

| placements per worker | 4 | 40 | 320 | 800 | 3,200 |
|---|---|---|---|---|---|
| CPU per operation (us) | 596 | 693 | 676 | 772 | **1,532** |
| idle cluster, which only sends heartbeats (cores) | 0.07 | 0.07 | 0.07 | 0.08 | **0.16** |
| CPU per repair, idle cost included (ms) | 18.5 | 5.4 | 6.4 | 7.3 | 2.1 |
| descriptors of a coordinator | 54 | 54 | 54 | 54 | 54 |
| descriptors of a worker | 32 | 41 | 43 | 44 | 1,994 |
| sockets of a worker | 17 | 27 | 27 | 27 | 27 |
| peak memory of a worker (MB) | 33 | 48 | 156 | 313 | 983 |

- At 300 operations/s nothing is batched, so wake-ups, messages and syncs are most of the cost.
- Beyond `max_open_shard_count` (1,024), a request may have to open its shard, which doubles the cost.
  Raise that setting if a worker holds more placements. Each open one takes about 0.4 MB.
- These runs end before most shards' first checkpoint. After it, each open shard holds one more
  descriptor, up to about twice `max_open_shard_count` in all.

## Separate machines

These are AMD EPYC virtual machines on shared hosts, whose speeds vary by up to a factor of 2. Their
network is a tunnel that uses their own cores. It has a round trip of 3 to 7 ms, and forwards about
100,000 packets/s per machine. Every run has foreign keys, 4 reference writes/s and a schema change, and
checks every answer. None had a wrong answer or a lost write. `$run` is defined in
[benchmarking](../docs/benchmarking.md#separate-machines); the [journal](separate-machines.md) has
the bottlenecks that were removed.

### Throughput by cluster size

Each 4-core machine runs 10 workers, with 160 shards per worker, in up to 20 racks. The three
coordinators and the client have an 8-core machine each. Three worker machines whose hosts stole much
CPU time were replaced beforehand. No shard had both placements on one machine, before or after repairs.

"Relayed" runs add `--multiplex-interval-us 1500`. That relay is not part of the product: it joins the
connections between two machines to stay under the packet limit.

```sh
start=start,racks=20,workers_per_machine=10,cache_size_bytes=536870912,max_connections=16000
peak=traffic,threads=4,warmup=12,duration=10
$run erase $start,machines=40 load,shards=64000,parcels=300000 placements
$run $peak,connections=3000,pipeline=1    # direct
$run $peak,connections=8000               # relayed
```

| workers | commit | direct, 1,000 operations/s | relayed, 1,000 operations/s | bottleneck when relayed |
|---|---|---|---|---|
| 40 | e9cf3c5 | 38 / 37 / 38 | 69 / 60 / 58 | worker machines: 3.7 of 4 cores busy or stolen |
| 100 | e9cf3c5 | 47 / 41 / 46 | 97 / 86 / 90 | worker machines: 3.5 of 4 |
| 200 | e9cf3c5 | 44 / 50 / 49 | 124 / 116 / 122 | worker machines: 3.4 of 4 |
| 400 | b68e5c4 | **42 / 44 / 44** | **165 / 160 / 162** | likely the busiest coordinator machine: over 6 of 8 |
| 400 | db558dc | | **150 / 153 / 153** | the same |

The goal of 360,000 is missed. Direct runs stop at the packet limit: at 40 to 200 workers the client's
machine forwarded 97,000 to 114,000 packets/s. In relayed runs at 400 workers a coordinator takes 46 us
(b68e5c4) to 56 us (db558dc) per operation, and the relay and the tunnel take more than that again. The
cause of the difference between the two commits is not established.

### Faults at 400 workers

```sh
fault=traffic,threads=4,connections=15000,rate=120000,warmup=5,fault_at=5,server_timeout_ms=300
$run $fault,duration=35,schema_change_interval=64,kill=rack-1 erase,nodes=rack-1 $start rebalance
$run $fault,duration=35,schema_change_interval=64,pause=rack-1 erase,nodes=rack-1 $start rebalance
$run $fault,duration=15,schema_change_interval=26,kill=primary $start
```

Relayed, at 30,000 writes/s and 90,000 reads/s. Each cell has the runs at b68e5c4, and then one run at
db558dc. The schema change falls after a rack's restore, and inside the 10 s that are counted after the
primary's loss.

| | goal | rack killed | rack silent | primary killed |
|---|---|---|---|---|
| completed, 1,000 operations/s | 120 | 120 / 120 / 120; 120 | 120 / 120 / 120; 120 | **90** / 120 / 120; 119 |
| failed requests | 0 | 0 / 0 / 0; 0 | 0 / 0 / 0; 0 | **597 / 227 / 268; 218** |
| disruption, s of traffic | 0.01 killed, 0.5 silent | **1.7 / 1.6 / 0.6; 5.1** | **0.9 / 1.2 / 2.5; 5.0** | **9.9 / 2.5 / 2.6; 9.5** |
| over 100 ms before the fault, % | | 4.2 / 2.5 / 1.4; 21 | 1.8 / 2.0 / 7.4; 20 | 1.1 / 2.6 / 8.6; 15 |
| over 100 ms after it, % | | 7.1 / 6.1 / 2.5; 22 | 3.6 / 5.1 / 11; 19 | 98 / 25 / 26; 95 |
| slowest request, ms | 1,000 silent | 496 / 477 / 378; 438 | 772 / 728 / 847; **1,010** | 5,705 / 553 / 888; 1,107 |
| 6,400 placements restored, s | | 24 / 26 / 24; 23 | 25 / 24 / 24; 26 | |

The rate is held, but the disruption goals are missed. At this rate the median request takes 50 to 73 ms
on these machines, so many exceed 100 ms without any fault. The failed requests are updates whose
connection was lost: their outcome is unknown, so the client does not repeat them. The first run with
a killed primary predates b2d6d14, which spreads the client's reconnections.

| one run each, b68e5c4 | operations/s | disruption, s | failed requests | restore, s |
|---|---|---|---|---|
| relayed, rack and primary killed together | 120,000 | **30** | **236** | 32 |
| direct, rack killed | 25,000 | **0.83** | 0 | 15 |
| direct, a second rack silent | 25,000 | **0.74** | 0 | 13 |
| direct, primary killed | 25,000 offered, **22,000** completed | **9.8** | **48** | |

### Restoring 200 MB shards

Each 2-core machine runs two workers, in three racks. One 4-core machine runs the coordinators and the
client. Connections are direct. There are 300 shards of 201 MB, so a rack holds about 40 GB. Most of
that is events with notes of 740 bytes, which LZ4 halves.

```sh
start=start,workers_per_machine=2,cache_size_bytes=1073741824
fault=traffic,rate=4000,threads=2,duration=12,fault_at=8
$run erase hardware,streams=8 $start load,shards=300,parcels=500000 fill,events=135 placements
$run $fault,kill=rack-1 erase,nodes=rack-1 $start rebalance
$run traffic,rate=4000,threads=2,duration=90,external=rack-1    # destroy its machines meanwhile
```

The roofline is a survivor's share of the rack, uncompressed, at the median rate at which the idle
machines read, send, receive and write at once. The network sets that rate; the disks reach over
1,000 MB/s. The goal is twice the roofline. Copies are compressed, so a roofline for the bytes on the
wire would be half as long, and no run is within twice that.

| machines | fault | commit | placements lost | MB/s | roofline, s | restore, s | disruption, s |
|---|---|---|---|---|---|---|---|
| 12 | killed | d5cd706 | 201 / 200 / 201 | 148 | 34.4 | **74.5 / 74.0 / 72.4** | 0.010 / 0.005 / 0.003 |
| 24 | killed | b2d6d14 | 200 / 193 / 192 | 131 | 19.2 | 35.0 / 34.5 / 33.1 | 0.002 / 0 / 0.001 |
| 24 | machines destroyed (silent) | db558dc | 201 | 131 | 19.2 | **40.1** from detection | 0.20 |
| 48 | killed | b68e5c4 | 201 / 197 / 193 | 115 | 11.0 | **28.8 / 22.5 / 27.7** | **0.027 / 0.016 / 0.047** |

No request failed. A restore includes 2 s of grace. The 12 machines are nearly out of CPU: the tunnel, the
traffic and LZ4 share two cores, which then copy about 88 MB/s. The slowest machine, about a quarter
slower, sets the time, because it is the only source of its shards. The busiest sent 1.04 to 1.08 times
the mean. The runs with 24 and 48 machines predate that even spread, and had 1.1 to 1.6.

### Copyset width

The same 48 machines, at 9758107, with `$start,copyset_width=N`. A machine is lost with
`$fault,kill=worker-1+worker-2`. The chance of loss is the fraction of pairs that share a shard, which
`placements` counts: the chance that a second failure, before any repair, loses data.

| `copyset_width` | restore a machine (2.5 GB), s | machines that send | restore a rack, s (one run) | chance of loss, two workers | chance of loss, two machines |
|---|---|---|---|---|---|
| 4 | 14.7 / 9.2 / 10.9 | 3 / 3 / 3 | 27.9 | 2.5% | 8.5% |
| 20 (default) | 5.9 / 4.5 / 6.8 | 11 / 10 / 8 | 17.7 | 5.7% | 18.9% |
| 64 (any other rack) | 4.9 / 4.9 / 6.7 | 9 / 10 / 11 | 25.7 | 6.6% | 19.3% |

A worker has only about six placements here, so the two larger widths hardly differ. For 64,000 shards in
20 racks, the chance of loss is counted from the placements that the default width gives (commit 03c3fcd):

| machines x workers on each | 400 x 1 | 100 x 10 | 40 x 10 |
|---|---|---|---|
| chance of loss, two machines | 5% | 20% | 51% |

## Trade-offs

Each alternative ran on loopback (an 8-core VM) and on separate machines with a round trip of about 3 ms.
These are medians of three, in the order of the first column, where the default is first. The
[journal](trade-offs.md) has the commands and every run, including inconclusive ones.

| alternatives | commit | figure | loopback | separate machines |
|---|---|---|---|---|
| `read_proof`: parallel confirmation, confirmation, lease | e78b211 | one client's read, ms | 0.21, 0.39, 0.18 | 5.8, 8.8, 8.5 |
| | | peak, 1,000/s | 104, 100, 104 | 61, 59, 62 |
| commits: deferred, per batch, after logging first | 956b542 only | median write, ms | 3.7, 5.0, 3.7 | 10.7, 13.3, 12.6 |
| | | CPU per operation, us | 74, 73, 70 | 77, 77, 75 |
| `io_backend`: epoll, io_uring | e78b211 | CPU per operation, us | 46, 52 | 67, 71 |
| `repair_compression`: LZ4, raw (the default on loopback) | f375298 | unaffected reads' p99 in a rack loss, ms | 35, 41 | 51, 58 |
| | | idle copy, MB/s | 365, 682 | |
| | | idle copy, CPU s/GB | 3.8, 1.9 | |
| repair pacing: by latency, fixed at 20 MB/s, none | f375298 | unaffected reads' p99 in a rack loss, ms | 41, 44, 25 | 51, 43, 50 |
| | | restore, s | 3.3, 8.8, 3.5 | 9.1, 18.0, 9.0 |

The loopback p99 figures differ by less than their noise.

## Throughput under contention

`bench/transfers/run URL 5` moves money between 100,000 accounts on 48 shards with 64 clients, beside
1,000 single-row writes per second to other accounts. These are the ranges of three runs with 3
coordinators and 6 workers on one 32-core AMD EPYC VM that ran nothing else, with servers on 16
cores, at commit db558dc.

| transfers between 100 hot accounts | transfers/s | aborted | p99 of single-row writes |
|---|---|---|---|
| none | 12,002-13,585 | 0% | 3.3-4.0 ms |
| half | 6,732-7,377 | 0.23-0.28% | 2.7-3.3 ms |
| all | 2,783-2,832 | 1.0-1.1% | 2.2-2.3 ms |
| all, locked in id order | 5,686-5,952 | 0% | 2.5-2.9 ms |

## The black-box checker on separate machines

3 coordinators and 6 workers in 3 racks, each on a VM with 2 cores, and one client VM. The options were
`--shards 24 --static-rows 50000` (250 MB) and `--rate 2500`, with copies limited to 20 MB/s.

Each of these faults hit workers and coordinators, and they often overlapped: power loss, full and
one-way partitions (also between the placements of a shard), pauses, packet loss, slow and full disks,
clock jumps, old and empty disks, and replacement of the machine. A disk was destroyed only while it
held no sole placement. Each run also cut the power of all nodes within 1.5 s.

| | commit `0ef9748` | commit `9d9915a` |
|---|---|---|
| duration, operations | 3,638 s, 7.20 million | 796 s, 1.51 million |
| **violations, crashes** | **0** | **0** |
| appends acknowledged, refused, of unknown outcome | 1,047,240; 50,188; 1,650 | 260,488; 20,792; 236 |
| power losses of all nodes, machines replaced | 9; 4 | 3; 2 |
| repairs seen to finish, to be abandoned | 2,403; 677 | 863; 159 |
| longest `cutover_wait_ms`, under any fault | 382 ms | 1,424 ms, while a worker's disk was limited to 20 operations/s |
| takeovers of a dead coordinator's lock, the longest | 28; 4.98 s | 7; 4.38 s |
| while only repairs ran (median, p99, maximum): increments on the shard under repair | 12, 32, 75 ms | 11, 31, 49 ms |
| the same: increments on other shards | 9, 24, 133 ms | 9, 26, 68 ms |
| the same: appends, which also wait for other transactions' locks | 12, 524, 1,756 ms | 12, 424, 1,199 ms |

In the run of `9d9915a`, three workers had `loop_utilization_percent = 0`, two had a cache of 4 MiB, and
coordinators had three SQL threads. One worker exited on a full disk, as promise 1 allows.
`kintsugi bench --connections 384` ran at its peak rate during 100 s of the faults. Its 3.26 million
requests had no failure, wrong answer or lost write.

## The simulator's long run

`simulator run --counters --require-coverage` over seeds 1 to 100,000, at commit `9d9915a`:

| | |
|---|---|
| simulated time, acknowledged writes, random faults | 425 hours, 51.9 million, 452,407 |
| fewest meetings of a repair phase and a fault, of 5 x 19 pairs | 235 |
| runs ended early by an accepted loss of a sole placement | 15,669 |
| probes never hit | `leader.busy`, `schema.rows_moved`, `storage.page_spilled` |
| violations | 0 |
