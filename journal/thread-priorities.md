# Real-time priority for the request path

## Problem

In the reference scenario even healthy traffic at 26,000 operations/s had 1 to 15% of its requests over 100 ms, and a rack loss cost
75 s. Earlier work blamed the disk, and then the catch-up. `bench/machines/timeline.py` now shows each worker in each second. On the
slowest one the event loop ran for 58% of the time and **waited for a core** for another 36%, while the machine still had 40% of a core
idle. Replay, copies and the virtual network's threads wake up on the loop's core and preempt it. Each page miss costs a request one
more iteration, so long iterations multiply. An ordinary pool then fills with that worker's requests, and everybody waits.

Catch-up was a wrong guess: the backlog began with the first copied bytes, 10 s before the first catch-up.

## Options

Scheduling attributes were changed every 10 s during healthy traffic at 26,000/s, twice in turn. Each cell counts requests over
100 ms, of 260,000. The hosts stole up to 25% of a core, so only large differences mean anything.

| scheduling | first turn | second turn |
|---|---|---|
| Normal | 5,682 | 1,829 |
| `SCHED_FIFO` for the event loop | 177 | 398 |
| `SCHED_IDLE` for replay, checkpoints and copies | 1,726 | 594 |
| Both | 29 | 171 |

A lower nice value, a shorter or longer time slice, and a core for the loop alone showed no gain in an earlier run, whose phases were
not well synchronized. A nice value acts only within the process's scheduling group, and so not against the network's threads.

`SCHED_IDLE` was not kept, although the combination was best. A promotion waits for the replay job that is running, an unprivileged
thread cannot leave that class, and one report would then delay a failover for as long as it runs.

## Decision

The event loop, log syncs and page reads of a worker use `SCHED_FIFO`. The loop's wait for a core fell from 15-40% of the time to 1-3%,
and its mean delay from 0.3-1.5 ms to 0.1-0.3 ms. Copies then get the CPU time that is left without any controller, which is what
the thread budget had tried to estimate. That budget remains for workers without the privilege, with a target of 3 ms instead of 5.

It costs CPU time, because batches get smaller: 3,300 iterations per second instead of 1,800, and about 10% of a core more.

Three limits keep it safe. Only one process per machine takes the priority, and none on one core or on a loopback address. A loop that
uses over 90% of its core gives the priority up, because the kernel would otherwise stop it for 50 ms of each second. Heartbeats have
a higher priority still. The first version required `RLIMIT_RTPRIO` to be 2 even for root, in place of the one-process rule. The test
machines do not allow raising that limit, so that version was never measured, and neither was the packaged service.

With the priority for the loop alone, one rack loss cost 0.17 s, and log syncs and page reads took about 2% of a core less. Runs with all
three cost 0.10 to 0.23 s, so their share of the gain is not established.

Coordinators were tried in two phases: 11 and 758 slow requests against 2,370 and 1,561, in a run that a failing host disturbed. That is
not adopted, because their several loops could take every core.
