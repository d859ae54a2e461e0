# Separate machines

What first showed when the cluster left loopback. The current figures are in
[performance](measurements-0.3.md#separate-machines). Figures here are single runs unless several
are listed, and they were not alternated, so read small differences as noise.

## The machines

Virtual machines on shared hosts, with 2, 4 or 8 cores. Their network is a tunnel that a
single-threaded process in each guest forwards. Measured on twelve 2-core machines, all at once:

| | median |
|---|---|
| round trip | 2.0 to 3.3 ms |
| sending to 1, 4, 8 and 11 peers | 51, 127, 135 and 163 MB/s |
| direct writes, direct reads | 1,500 to 2,900 MB/s, 1,900 to 2,000 MB/s |
| buffered writes with a sync, on a new machine | 230 MB/s |

The first guess was that the disk would bound a restore, from the buffered figure. The network does,
and one pair of machines gets only a third of it.

## Two placements could share a machine

The policy knew only racks. It put both placements in one rack when no other rack had room, and
believed a machine whose workers named several racks. A `machine` setting would have changed the
registration and the metadata image, and operators would have had to remember it. The host of
`advertise_address` is already there and already right, so the policy compares that. Loopback
addresses are exempt, because local clusters emulate machines with them.

## 400 workers

### Deadlock probes multiplied

Eight concurrent `COPY` statements over 3,200 shards had not finished after 130 s. A coordinator had
15 GB of `DeadlockProbe` messages, and 3,134 placements were deactivated falsely. Every shard where a
transaction waited sent a probe, which went to every shard where the blocker waited, at each hop.
Relaying equal probes once per tick made the same load take 7.9 s. Commit cdec305 has the final form.

### The tunnel's packet rate

With 20 workers the cluster stopped at 42,000 to 53,000 operations/s, and with 400 at 28,000 to 36,000.
No thread of Kintsugi used more than 0.42 cores. The tunnel forwards about 100,000 packets/s, and an
operation costs the client's machine two packets, and a coordinator's machine four. Batching cannot
help: at 40,000 operations/s, each of a coordinator's 1,600 worker connections carries 25 requests/s.

| option | why not |
|---|---|
| A load generator on each coordinator's machine | Halves the packets at best, and splits the checker, so that no read is checked against a write through another coordinator. |
| One connection per machine in the product | Helps only where a machine runs many workers. The target has one worker per machine. |
| A relay outside the product (chosen) | Its figures need a label, and it costs latency and CPU time. |

| step, at 400 workers | operations/s | what was full |
|---|---|---|
| direct, 20 worker machines | 28,000 to 36,000 | tunnels |
| `multiplexer`, 20 worker machines | 101,000 | worker machines: 3.2 of 4 cores busy and 0.3 stolen |
| 40 worker machines | 152,000 | the client's machine: 6.8 of 8 cores |
| `batch_interval_us = 1000` | 159,000 | the same; p50 at 120,000/s rose from 62 to 72 ms, so it stays off |
| the generator writes to the trunks itself | 168,000 | coordinator machines: 6.2 of 8 cores busy and 1.0 stolen; the client's fell to 2.1 |

A relay interval of 2.5 ms instead of 1 ms cut a coordinator's packets by a third, and changed neither
CPU time nor latency. `read_proof = "lease"` took p50 at 120,000/s from 59 to 41 ms.

### Schema changes

One `ALTER TABLE ... ADD COLUMN` at 40,000 operations/s took p50 from 30-50 ms to 500 ms for the rest
of the run, because all 64,000 shards migrated within seconds. Since 49e2343 spreads the migrations,
it slows one second of the run: 0.05 to 0.07 s of traffic at 60,000 operations/s.

### One slow machine

One host stole half of its guest's CPU time. Its workers were silent for over 300 ms again and again,
so hundreds of shards were degraded before the fault. After a rack was killed, some requests timed out
and throughput collapsed. The likely cause is that degraded shards had their only active placement in
that rack; the run was stopped before this was confirmed. That machine and the two next worst were
replaced. Its placements had returned to it each time. Such a worker is now
[suspended](flapping-workers.md).

### The load generator

- It released all requests that waited for a stalled shard at once, and they could fill every
  connection. A shard now has a bounded share.
- It took a shard to be stalled after 10 ms, which is less than a normal answer here, and so delayed
  requests itself. The threshold now follows the median response time.
- It waited 30 s for a silent coordinator. `--server-timeout-ms` leaves it, as a load balancer would.

Their separate gains were not measured. One more was: the 5,000 connections of a killed coordinator
all reconnected at once, and to the same survivor, which then carried nearly all traffic. Pacing and
spreading them took the run from 90,000 to 120,000 operations/s, and its disruption from 9.9 to 2.5 s.

### An unexplained loss

Between b68e5c4 and db558dc, saturation fell from 162,000 to 152,000 operations/s, and a coordinator's
CPU time per operation rose from 46 to 56 us. The runs were 20 minutes apart and not alternated, so the
hosts may be the cause. The other suspect is 97307d0, which took the heap off huge pages for the
workers' sake. Starting the coordinators with `MALLOC_CONF=thp:always` would tell; that was not run.

## Restoring 200 MB shards

Twelve 2-core machines lose a rack with 200 placements of 194 MB. Each of the eight survivors sends
and receives 4.9 GB, which takes 36 s at 137 MB/s.

| change | operations/s | restore, s | disruption, s | p99 of reads, ms |
|---|---|---|---|---|
| fixed window of 6 MB per copy | 10,000 | 88 | 9.9 | 244 |
| window sized by the round trip, from 128 KB | 10,000 | 120 | 1.5 | 104 |
| and LZ4 | 10,000 | 100 | 0.43 | 75 |
| window from 128 KB, without LZ4 | 4,000 | 108 | 0.15 | 58 |
| the same with `repair_yields_to_traffic = false` | 4,000 | 105 | 0.17 | 60 |
| window from 256 KB, LZ4 and direct writes | 4,000 | 76 | 0.013 | 42 |
| the same with `repair_concurrency = 2` | 4,000 | 66 | 0.017 | 41 |
| the same with `repair_yields_to_traffic = false` | 4,000 | 71 | 0.021 | 40 |

The fixed window was sized for throughput. At 51 MB/s it was a queue of 120 ms in front of
replication, and it caused 46 more repairs through false failovers. The pacer did not see it, because
it watches log syncs. `SendWindow` shrinks while a chunk's round trip exceeds the shortest by 10 ms. It
cut disruption sixfold and cost a third more restore time, a trade that the order of the goals accepts.

The guess that the pacer's floor caused the slower restore was wrong: turning it off changed nothing.
The machines were out of CPU time. At 10,000 operations/s, half of each was busy before the fault,
mostly outside Kintsugi, so later runs offer 4,000.

A source also prefers a target to which it sends nothing yet, because one pair of machines is slow.
That was already in the first row, and was not measured alone.

The busiest source sets the time. After a new load it sent 5.5 GB, against the mean of 4.9. After six
cycles of loss and `rebalance()` it sent 7.3 GB: rebalancing evens out each worker's placements, but not
how they are split among the other racks. [copysets.md](copysets.md) has the fix.

### What limits it with even sources

I expected even sources and a better order of copies to bring the restore within twice the roofline.
On twelve new machines (148 MB/s, so 34 s) the busiest source sent 1.04 to 1.09 times the mean, and the
restore still took as long. `kintsugi.repairs` showed why:

- At least 55 of the 64 scheduler slots were in use for the first 43 s, at about 88 MB/s per machine.
- The machine that I profiled was only 14 to 21% idle then. Of its 2 cores, the copy loops took 0.4
  (half of it LZ4), the event loops 0.2, the tunnel about 0.6, and the host stole 0.2.
- The same two machines needed 18 to 21 s per copy in each run that I traced, and the others 14 to 17 s.
  The slowest had its slots full nearly to the end, so the tail of 20 s is its speed and not the order.

| change, one run each | restore, s | disruption, s |
|---|---|---|
| none, four runs | 77 / 74 / 74 / 72 | 0.009 / 0.010 / 0.005 / 0.003 |
| `repair_yields_to_traffic = false` | 69 | 0.017 |
| `repair_concurrency = 2` | 80 | 0.007 |
| that, and a window from 512 KB | 74 | 0.036 |
| those, and Zstandard level 1 | 76 | 0.006 |

Zstandard sent 46% fewer bytes per second, and spent what the tunnel saved on compressing them. The faster
settings cost disruption, which ranks higher, so none was kept.

Scheduling policies were compared only in a fluid model: machines at 0.75 to 1.1 times the mean speed,
each shared fairly by its copies. Mean seconds of eight seeds, without the grace period:

| policy | 8 survivors | 16 | 32 |
|---|---|---|---|
| the scheduler's | 73.5 | 37.0 | 19.1 |
| longest queues first | 73.6 | 36.8 | 19.1 |
| extra slots for the worker that is furthest behind | 73.1 | 36.8 | 19.1 |
| another target if the planned ones are full | 73.2 | 33.7 | 19.1 |
| choose the target when the copy starts | 73.2 | 34.0 | 19.3 |

A shard with one placement has one possible source, so no policy relieves the slowest machine of its
sending. At most 9% did not justify uneven placement counts and a new Raft command.

## Left

- A reference write waits for the slowest of 400 workers: 110 to 240 ms at the median, at 120,000
  operations/s.
- With direct connections at 25,000 operations/s, a killed primary left a backlog for the remaining
  10 s. The cause was not examined.
