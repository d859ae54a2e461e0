# Busy polling

## Problem

One client's read took 0.29 ms, of which SQLite needs about 0.004. It passes six idle threads, and
waking one costs about 40 us on these VMs. With 32 clients, one coordinator served half of PostgreSQL's
reads. The guess that simple-protocol and unnamed statements were slow to compile was wrong: prepared
ones ran at the same rate, with 5 us of user time and 18-35 us of kernel time each.

## Options

A loop polls for up to `busy_poll_us` before it sleeps, if 20 of its last 32 waits were shorter than
that. These variants polled on coordinators and workers, with parallel confirmation. The method is that
of `wake-coalescing.md`; medians of three slices.

| | no polling | 100 us | 200 us | 200 us without `sched_yield` |
|---|---|---|---|---|
| one client, reads/s | 4,200 | 6,400 | 6,500 | 7,500 |
| one client, server CPU per read, us | 213 | 228 | 227 | 196 |
| 32 clients, reads/s | 68,800 | 77,100 | 85,300 | 46,400 |
| 32 clients, CPU of coordinator + workers, us | 29 + 27 | 26 + 37 | 23 + 47 | 39 + 80 |
| 1,024 connections at 10,000/s, CPU, us | 242 | | 431 | |
| 1,024 connections at 50,000/s, CPU, us | 95 | | 112 | |

- Without yielding, polling threads keep the threads that they wait for off the cores.
- A limit of 1 ms kept the workers awake for one client too: 0.157 ms even with serial confirmation, but
  it used nearly seven cores.
- With a large connection pool, polling only burns the gaps between independent requests.

## Decision

Only a coordinator's loop polls, and only with fewer than 64 connections, those to workers included.
That keeps one client's gain, which came from the coordinator, and costs nothing under pooled load. It
gives up the gain with 32 clients, for which the workers paid 20 us per read: simple-protocol reads/s
were 59,619 / 65,395 / 59,072 without polling, 54,859 / 71,969 / 54,224 with the coordinator polling,
and 75,260 / 84,274 / 70,479 with the workers polling too.

## Workers poll too

That decision was reversed. With 32 clients, 36% of a SQL thread's time was in the call that wakes another core, and a
worker spent 55% of a short transaction's CPU time waking others or being woken. Meanwhile most cores were idle.

A worker cannot see how many clients there are, so each batch says whether its sender has few connections. The worker
polls only if the last 32 all did. Single runs on 16 server cores, per second:

| | reads, 32 clients | short transactions | multi-shard updates | one client's reads | its inserts |
|---|---|---|---|---|---|
| 2 SQL threads, workers sleep | 55,026 | 11,083 | 6,173 | | |
| 2 SQL threads, workers poll for 200 us | 70,026 | 13,790 | 8,455 | | |
| session migration, 200 us | 231,389 | 25,049 | 13,557 | 6,980 | 1,061 |
| session migration, 1 ms | 248,379 | 27,437 | 16,039 | 13,056 | 1,858 |

The two pairs of rows ran minutes apart, so compare within a pair. The limit is now 1 ms. Its price is a core on every
node that a busy client uses: one client's read costs 530 us of CPU time instead of 210.

On 6 server cores, polling workers lose. Reads fell from 99,491/s to 40,399 with 1 ms, probably because input cannot
preempt another thread in favour of a loop that has yielded. Pausing the polling after a slow yield recovered only part of
that: 59,863 for yields over 200 us and a pause of 10 ms, and 72,522 to 74,916 for yields over 20 or 50 us, which cost one
client up to 44%. The first is kept as a guard, and a local cluster with fewer than two cores per worker turns the
workers' polling off.

With 1 ms, a SQL thread also polled between the packets of a `COPY`, which doubled the coordinators' CPU time for a bulk load.
It now polls only within 1 ms of having sent something.

## Only for busy sessions

The limit of 64 connections stood for "a few clients that wait for us", but a small idle pool is below it too. A loop now also needs its sessions
to make a call every 2 ms on average. Counting only the recently active sessions was rejected on paper: a pool that reuses its last connection would look busy.
The price is that one busy client beside many idle sessions gets no polling.

Server CPU time per operation in us, with `compare.py --parcels 100000 --seconds 3 peak low-rates`, alternating. The host withheld up to half of the CPU time.
"After" also draws random bytes in blocks of 4 KiB. That was not timed alone; libcrypto had 3% of a coordinator's profile.

| connections | operations/s | before | after | fair peer |
|---|---|---|---|---|
| 96 | 5,000 | 735 / 1,014 / 990 | 533 / 539 / 398 | |
| 96 | 20,000 | 332 / 297 / 534 | 293 / 273 / 360 | |
| 192 | 5,000 | 422 / 442 / 401 | 469 / 414 / 411 | 410 / 400 / 395 |
| 192 | 20,000 | 251 / 237 / 233 | 290 / 232 / 220 | 326 / 311 / 296 |
| 192 | peak | 288 / 152 / 122 | 221 / 102 / 131 | 227 / 216 / 253 |
| 192 | that peak, 1,000/s | 10 / 49 / 91 | 13 / 92 / 54 | 50 / 49 / 34 |

I expected a gain with 192 connections too. There is none, probably because 64 sessions and 6 worker connections already exceed the old limit.
The first round ran beside a build, and the peaks are too noisy to compare.

The goal of three times the peer's rate at a third of its CPU time is missed. Over half of a coordinator's profile and 45% of a worker's is the kernel's, led by
wake-ups. SQLite's interpreter is the largest function of a worker, with 5%. A direct B-tree path and delayed confirmations were not built. Leases, which
remove all confirmations, had gained only 6%.
