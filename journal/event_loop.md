# Event loop: epoll by default, io_uring as a switch

## Problem

The client's socket is the largest single item in the roofline of an operation (about 7 of 20 us).
All node logic must also run in a deterministic simulator, so it needs a narrow interface of our
own in any case.

## Design

An iteration takes input, runs posted callbacks, due timers and deferred callbacks, and then writes
each socket once. `Post()` makes a system call only if the target loop is asleep. Complete messages
are parsed in a shared receive buffer without a copy. Buffers, pausing and TLS are in
`StreamSocket`; a driver only moves bytes. Asio was not measured: its completion per write does not
fit one flush per iteration, and the simulator would need the same interface above it.

## Measurements

`build/echo_bench BACKEND CONNECTIONS`: 100-byte messages on loopback, one outstanding per
connection, 2 s per run, backends alternating. The machine was a 32-core VM with a load average of
about 14 from compilers, so the spread is wide. Server CPU per request, in us, all three runs:

| connections | epoll | io_uring (multishot receive, provided buffers) |
|---|---|---|
| 1 | 54.7, 15.9, 41.5 | 48.2, 29.4, 44.3 |
| 16 | 12.0, 13.7, 13.0 | 12.2, 10.7, 13.1 |
| 256 | 14.8, 9.0, 12.6 | 10.4, 8.4, 10.8 |

With 256 connections io_uring won each pair, by 30%, 7% and 14%. With 1 and 16 the difference is
within the noise. No whole cluster has been compared.

## Decision

epoll is the default, because it works on every kernel and in every container, and the gain is one
or two microseconds at the median. `io_backend = "io_uring"` selects the other. The connection
tests run on both.

## Details that matter for correctness

- SIGCONT interrupts `epoll_wait`. The loop polls again before it runs timers; otherwise a resumed
  node would time out peers whose answers are already in its sockets.
- Timers are compared with the time at which input was collected, for the same reason.
- The monotonic clock is `CLOCK_BOOTTIME`, so that a lease expires during a suspend.
- Debian ships mimalloc only as a shared library. jemalloc has a static archive, which keeps the
  binary copyable. The allocators were not compared.
