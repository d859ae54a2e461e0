# Coordinator CPU per operation, and wake-up coalescing

The first two sections' runs shared a 32-core VM with compilers and other clusters (load average 40 to 100, CPU pressure
about 50%). CPU times are therefore inflated and noisy. The VM has no hardware counters, so user-space
work was counted with callgrind.

## Problem

`perf` on a coordinator under `run_pgbench` (128 clients, 25,000 operations/s) put 67% of its CPU in the
kernel, and 25% in waking and switching threads alone. With four SQL threads and six workers, nearly
every batch held one request, so an operation cost two sends, two receives and up to two wake-ups.

In user space an operation took 17,700 instructions. The profile is flat: no function has more than 7%.
Encoding the result as text (about three rows per operation) is the largest part. The single-shard path
of the executor reuses one request and one response per session, starts no timer, and touches no
reference count that threads share; its largest function has 317 instructions.

## A fixed interval

**Sleep between wake-ups** (`batch_interval_us`, `io/wake_coalescer.h`). While input is frequent and
concurrent, a loop sleeps without listening until the interval has passed. `kintsugi bench` at 30,000
operations/s, open loop, one SQL thread per coordinator, data on tmpfs, alternating:

| interval | server CPU, us per operation | read p50, ms |
|---|---|---|
| 0 | 169, 192 | 0.82, 0.88 |
| 200 us | 188, 178 | 1.04, 1.40 |
| 500 us | 143, 126 | 2.82, 3.08 |

A third round is void: the load average rose to 440 and the cluster fell behind. At 60,000 operations/s
the cluster was saturated, batches formed by themselves, and no interval made a difference (79, 81, 85
us without; 77, 78, 84 with 200; 81, 89, 78 with 500). Closed-loop pgbench with 32 clients was also
equal within the noise (7,200 to 8,600 operations/s in all nine runs).

The first guess, 200 us as a free default, was wrong: each loop then sees about three events per
interval, spread over six workers, so no message is shared. A gain needs an interval that is paid at
each of a read's hops.

**Fewer SQL threads.** One thread per coordinator took 57 and 62 us of coordinator CPU per operation in
the runs above; four took 66 and 69.

**Cheaper date and offset formatting.** Two-digit table look-ups took `AppendTime` from 482 to 376
instructions per operation, and the whole operation from 17,680 to 17,550: under 1%.

A fixed interval stayed off: it traded 2 ms of latency for 15-35% of the CPU.

## An interval that follows the load

At saturation with 1,024 connections, an operation cost 1.3 TCP data segments on a coordinator and 0.6
on the workers, but only 0.3 context switches in all. `send` was 58% of a SQL loop's time, because on
loopback it also runs the receiver's TCP input and wakes it. So the quantity to cut is packets. Only the
slowest worker forms batches by itself; every other loop has spare time, and spends it on small ones.

The event rate cannot tell when a delay is harmless: 32 closed-loop clients produce the same rate as
1,024. The number of calls in flight can. Three parts follow from that:

1. A SQL loop with more than 64 calls in flight spaces its iterations by a share of their mean latency,
   which Little's law gives (`execution/batch_interval.cc`). `batch_interval_us` is now the limit.
2. It sends that interval with each batch, and a worker uses the mean of what it receives.
3. While the loop is batching, a reply waits up to 30 ms for the reply to a request that the same client
   has already pipelined. This helps only clients that pipeline, as `kintsugi bench` does at saturation.

**Method.** Consecutive runs of one binary differed by up to 1.7x, even on a private 8-core VM (58.6,
78.7 and 101.8 us), which hid every effect. So a temporary build read its parameters from shared memory,
and the variants alternated every 0.6 s within one run. Servers had 6 cores; 200,000 parcels; median
and range of five slices. That build delayed from 16 calls on, by a sixth of the latency. Segments are
the whole machine's, the clients' and acknowledgements included.

| each row adds to the one above | operations/s | CPU, us | coordinators | workers | segments |
|---|---|---|---|---|---|
| none | 84,400 | 66.4 (62-70) | 28.5 | 37.6 | 2.98 |
| parallel confirmation | 86,500 | 64.7 (61-68) | 28.4 | 36.3 | 2.86 |
| 1, with workers polling busily | 86,800 | 65.9 (60-71) | 26.9 | 39.1 | 2.77 |
| 2 | 91,100 | 61.6 (57-76) | 27.0 | 34.5 | 2.65 |
| 3, for at most 20 intervals | 101,500 | 53.7 (51-63) | 19.5 | 34.0 | 1.30 |
| 3, for at most 40 intervals | 109,300 | 49.2 (46-51) | 18.0 | 31.0 | 1.26 |

We expected the internal batches to matter most. They gave 5%, and the client's socket 13-20%.

The final parameters (c4b9c32) against `batch_interval_us = 0` with serial confirmation, on 6 cores, as
the median and range of eight alternating runs. Without pipelining the gain is within the noise.

| | before | after |
|---|---|---|
| 4 requests per connection, CPU, us | 76 (65-104) | 60 (49-69) |
| the same, thousand operations/s | 71 (52-88) | 91 (80-111) |
| 1 request per connection, CPU, us | 82 (74-85) | 79 (75-81) |
| the same, thousand operations/s | 67 (62-77) | 71 (68-75) |

On 13 cores the CPU fell too (44-61 to 36-43 us), but the throughput did not clearly change.

| not kept | result |
|---|---|
| A third of the latency, or up to 4 ms | 49.6 (47-62) and 51.3 (45-56) us against 53.7, with overlapping ranges. A write passes five intervals, so the delay itself would limit the throughput. |
| Delaying from 16 calls on | 64 reading pgbench clients fell from 138,500 to 121,900/s, and 128 inserting ones from 26,600 (9,000-27,000) to 16,800. The final threshold is 64, with a quarter of the latency beyond it, which gives the same interval at saturation. |
| Delaying from 4 calls on, for moderate load | At 50,000/s, open loop, segments stayed at 4.6-4.7: too few requests meet in one interval. **Below saturation this work saves no CPU.** |
| Reno instead of the machine's BBR | 52.1 (45-61) against 53.7 us: noise. |
| io_uring with batching | 78.4 and 62.5 us in runs beside epoll's 71.7 and 53.4. Entering the kernel is about 1% of a send, so batched submission has little to save. |
| 1 or 4 SQL threads instead of 2 | 0.43 and 0.76 coordinator segments per operation against 0.55. One thread would halve what a single coordinator can parse and serve. |
| Huge pages on coordinators | No change in user time: 12.1 and 11.1 us against 11.2 and 10.3. |

Running a client's pipelined reads concurrently was rejected on paper: the second could see an older
state than the first, which PostgreSQL never shows.

## What remains

A coordinator takes about 18 us against a roofline of 11. Its user time is 8-9 us with 1,024 sessions,
and 3-5 us for point reads with 32. The profile is flat, which suggests cache misses on each session's
many heap blocks. `session-prefetch.md` confirms that.

## The cost with 16 server cores

With six workers on 16 cores, the servers are not short of cores, and batching trades peak throughput for CPU. Commit db558dc,
`--parcels 500000 --seconds 5 peak`, variants alternating, in one series of three runs and one of two:

| | peak, thousand/s | CPU per operation, us |
|---|---|---|
| 48c6e97, before batching | 234 / 233 / 201; 217 / 231 | 56 / 55 / 62; 56 / 57 |
| defaults | 186 / 193 / 201; 200 / 211 | 53 / 52 / 49; 48 / 47 |
| `batch_interval_us = 500` | 187 / 208 / 205 | 55 / 53 / 53 |
| `read_proof = "confirmation"` | 181 / 192 / 194 | 54 / 51 / 50 |
| `busy_poll_us = 0` | 217 / 194 | 46 / 50 |
| and `batch_interval_us = 0` | 244 / 204 | 53 / 64 |

Both fall by about 14%. With 1,500,000 parcels, two runs gave 176 and 176 against 196 and 194 before batching, but only 178 and 187
with `batch_interval_us = 0`, so batching may not be the whole cause. It stays on, because CPU per operation is one of the main
job's three figures and the peak is not.

## Half the interval, and an interval for pausing sessions

With 1,024 connections the peak is 1,024 divided by the latency, and the interval was most of that latency. On a host
that was slow to wake idle cores, the peak was 111,000/s, against 145,000 without batching.

At 65% of the peak few calls are in flight, so nothing was batched, and an operation cost twice as much CPU as at
the peak. A fixed least interval showed what latency buys (100,000/s, open loop, three alternating slices):

| least interval on coordinators, on workers | CPU, us | p50, ms | p99, ms |
|---|---|---|---|
| none | 107 / 104 / 104 | 1.7 / 1.4 / 1.6 | 10 / 10 / 9 |
| 0.5 ms, 0.5 ms | 89 / 87 / 83 | 3.1 / 2.6 / 2.6 | 12 / 8 / 9 |
| 1 ms, none | 93 / 85 / 93 | 4.1 / 3.8 / 3.2 | 15 / 17 / 15 |
| 1 ms, 1 ms | 86 / 79 / 78 | 6.7 / 5.4 / 4.6 | 17 / 18 / 12 |
| 2 ms, 2 ms | 66 / 58 / 62 | 13 / 13 / 12 | 33 / 59 / 27 |

A fixed interval would slow a few closed-loop clients several times over. But a client that pauses between requests
loses little to a short delay. So a loop now also counts the sessions that made a call in the last 20 ms, and the interval
grows by at most a sixteenth of their mean pause.

| each row adds to the one above | peak, 1,024 connections, 1,000/s | its CPU, us | peak, 4,000 connections | its CPU, us | CPU at 100,000/s, us |
|---|---|---|---|---|---|
| before | 205 / 205 / 216 | 47 / 49 / 44 | 349 / 329 / 348 | 39 / 36 / 33 | 104 / 109 / 112 |
| pausing sessions count | 194 / 257 / 205 | 49 / 37 / 45 | 333 / 363 / 340 | 38 / 32 / 33 | 97 / 93 / 97 |
| [parallel execution](parallel-execution.md) | 190 / 221 / 198 | 53 / 50 / 54 | 316 / 341 / 343 | 40 / 36 / 35 | 100 / 87 / 103 |
| all intervals halved | 248 / 255 / 223 | 50 / 50 / 54 | 335 / 374 / 438 | 38 / 35 / 30 | 99 / 102 / 98 |

We halved the share of the calls in flight, to an eighth of their latency, and kept that of pausing sessions. Sleeping only on
coordinators, only on workers, or only holding pipelined replies gave 50-58 us at the peak, against 41-45 with all three
in the two undisturbed slices.
