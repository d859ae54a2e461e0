# Coordinator CPU per operation, and wake-up coalescing

All runs shared a 32-core VM with compilers and other clusters (load average 40 to 100, CPU pressure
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

## Options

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

## Decision

Coalescing is off by default, because it trades 2 ms of latency for 15-35% of the CPU. It should be
measured again on a quiet machine, where a wake-up is a larger share of the cost. The roofline of about
11 us for the coordinator was not reached: under saturation it took 33 to 38 us on this machine.

Not tried: caching each portal's RowDescription (about 850 instructions), and encoding rows without
`std::string` appends.
