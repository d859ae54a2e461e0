# Prefetching a session's memory

## Problem

With 1,024 busy sessions a coordinator spent 10 us of user time per operation, against 3-5 us with 32. The profile had
0.1-0.2 us in each of dozens of trivial functions (`StartIdleTimer`, `CountChangedRows`, `GetPendingOutputSize`). Each is
the first to touch one of a session's 30 heap blocks, about 7 KB in all, which leave the caches while it waits for a worker.

## Options

| option | outcome |
|---|---|
| One arena per session | Strings, protobuf messages and coroutine frames would all need allocators. Not built. |
| List the blocks, and prefetch them before the session resumes | Chosen. A stale address is harmless, so nothing else changes. |
| Huge pages as well | No gain: see below. |

A batch of responses first prefetches its calls. Each session's list is then prefetched while the previous session runs.
Coroutine frames are 40% of the bytes, so tasks record their addresses and sizes.

## Gain

A temporary build switched prefetching on and off every 4,096 calls, and summed the thread's CPU time for each mode. This
removes the machine's drift. `peak` on 6 cores, coordinator's us per operation, one run of 6 s per row:

| connections | pages | off | on |
|---|---|---|---|
| 1,024 | small | 20.0 | 16.7 |
| 1,024 | huge | 21.1 | 17.5 |
| 4,000 | small | 29.4 | 23.4 |
| 4,000 | huge | 30.9 | 22.1 |

That build listed the blocks for every statement. The final one does so for every eighth, and also prefetches when a
client's input arrives. Together with keyed reads (`slow-corners.md`), alternating runs gave 12.4 / 12.9 / 16.7 us against
19.0 / 18.7 / 19.3; the roofline is about 11. Without pipelining they gave 27.8 / 32.0 / 31.5 against 32.3 / 30.9 / 38.2.
There each operation pays its own `recv` and `send` on a cold socket, and on loopback the client's wake-up too.
