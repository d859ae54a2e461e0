# Deactivation by cost

## Problem

In 0.5.0 a suspicion removed the worker's placements, and three penalties (an extension from the third suspicion, 32 s after a relapse, and a
suspension) outlasted the grace period, so they started rebuilds. On 400 workers on shared virtual machines, that gave 41,368 repairs in 120 s
without a fault. A rack that was cut off then held the only active placement of 424 shards. No local run showed it, because heartbeats were off
above 128 workers on a machine, and findings were withheld on a busy one.

## The stand-in

`bench/machines/stand_in.py` runs the existing steps for separate machines, each machine in a network namespace. A user-space packet router was
the alternative, but every packet would pass one thread, whose own pauses look like a pause of the whole network. The `noise` step also runs on real machines.

Each machine, coordinators included, has a burst every 20 s on average: a pause of 50 to 500 ms, or 0.2 to 1.5 s with 10 to 150 ms of delay or 2 to 20% of loss.
These numbers are a guess, not a trace. They were fixed before the new rules first ran.

## Options

| option | verdict |
|---|---|
| Longer timeouts | `failure_timeout_ms=3000` had no needless repair, but a rack's loss cost 0.9 s of traffic. |
| Each link learns its jitter, as in 0.5.0 | Every machine must first pause and be removed once, and the learnt timeout ignores what waiting costs. Deleted, except for `SHORT_SILENCE`. |
| A fixed budget of 0.005 s, which waits a second for one worker of 400 | On paper it removes a machine that holds 5% of the workers after 50 ms, as before. Not built. |
| Coordinators count the requests that wait for each worker | Exact, but needs a path from every SQL thread to the primary within tens of milliseconds. Not built. |
| **A model of the cost, checked against the busy sessions, with a budget that follows the other machines** | Chosen. [The manual](../docs/failure-detection.md) has the rules. |

Every coordinator runs the arbiter. So a new primary keeps the budget and the backoffs, and the voters know whether a failover waits for a silent
primary. If none does, they wait for it too.

A deactivated placement follows the log as an ordinary rejoin whose cutover is postponed. That replaced the early cutover lock of [rejoin.md](rejoin.md),
since the catch-up now ends before the worker has recovered. Such a target never throttles the shard's writers.

## Measurements

100 workers on 20 machines in 10 racks, at 1,000 operations/s, on a machine with a load average of 30 to 70. One run each, of different lengths.

| | needless rebuilds | time on one placement | elections | disruption without a fault | rack cut: disruption, restore |
|---|---|---|---|---|---|
| 0.5.0, 15 s | 101 | 5.7% | 1 | 0.30 s | 0.127 s, 10.8 s |
| 2ff688e0, 40 s | 0 | 0 | 0 | 0.59 s | 0.031 s, 2.9 s |
| b97a62e3, 600 s; the cut includes the primary | 0 | 0.0026% | 0 | 8.0 s | 0.149 s, 3.4 s |

The rules of 2ff688e0 were measured only together. The long run had one needless deactivation, when both machines of a rack were silent at once.
The disruption includes the clients of coordinators that have a burst.

### Six workers at 65% load

`compare.py --parcels 500000 --seconds 8 slow-worker pause-rack-and-primary` on a quiet 32-core machine, at about 87,000 operations/s, alternating. Disruption in seconds:

| | 0.5.0 | 5834fa45 |
|---|---|---|
| a silent rack with the primary | 0 / 0.70 / 0 | 0 / 0 / 0 |
| a worker is stopped for 80 of each 100 ms | 0 / 0.07 / 0.01 | **0.44 / 6.96 / 0.21** |
| for 20 of each 25 ms | 6.9 / 6.9 / 7.0 | **0.51** / 0.08 / **0.93** |

The second row is a regression. A pause just below `SILENCE` cost nothing in the model, so the worker was removed only in its third. In the run with 6.96 s
it was removed as early as in the first, and the host withheld 93 CPU seconds; that is the likely cause, but not established. In the last run, the first worker's first pause
had raised the budget of the second. So 4ac5e273 adds short silences up, charges the time that observers need to find slowness, and forgets the pauses of a worker that then stays slow.

That commit, run later and without a control, still misses the goals of 0.1 s for a slow worker and 0.01 s for a rack of large shards:

| | disruption, s | |
|---|---|---|
| stopped for 80 of each 100 ms | 0.17 / 0.31 / 0.13 | Its 35 MB shards are rebuilt after 2 s, which these figures include. |
| stopped for 20 of each 25 ms | 0.65 / 0.30 / 0.28 | It is deactivated as soon as it is suspected. |
| a silent rack with the primary, `--parcels 2950000` | 2.15 / no run / 1.97 | The slowest requests took 596 and 455 ms. No logs were kept, so it is unknown whether the detection or the takeover is slow. |

**Open.** In the missing run, the bulk load failed without a fault: "the shard's leader changed or restarted". Its logs were not kept. The likely cause is a `STALL`
that lasted 3 s and was confirmed: the summed delays keep an episode open for longer than before, and fewer stalls are withheld on a busy machine.
A later alternating run confirmed that cause: one of five loads at 9c581547 failed, 3 s after a worker's `STALL`, and none of three at 7e7f696, which has the same rule.
So few runs do not establish a higher rate. The next attempt is to confirm a `STALL` by the episode's slow time instead of its age.

### The target shape on one machine

400 workers in 20 racks with 64,000 shards, at 30,000 operations/s and 1,024 connections, for 30 s on a quiet 32-core machine. One run each.
The machine saturates at 27,700 operations/s, so these runs are in overload, and say nothing about the disruption.

| | needless rebuilds | time on one placement | elections |
|---|---|---|---|
| 426a66b0, 40 machines, no bursts | 0 | 0 | 0 |
| 0.5.0, 40 machines, a burst every 40 s on each | 1,534 | 18.9% | 3 |
| 426a66b0, the same | 0 | 1.1% | 0 |
| 426a66b0, 20 machines, a burst every 20 s on each | 1 | 7.7% | 6 |

The likely cause of the last two rows is that every pause fills the sessions there, which spends the largest budget of that commit, 0.3 s, in 100 ms.
A larger cap for all would let one machine's single pause raise the price of the next slow worker. So the cap is 2.4 s only once two racks have paused.

Only [separate machines](detector-on-separate-machines.md) can answer two questions: whether their real noise stays within the budget, and what the loss of a rack with the primary costs at the target rate.

## Wrong guesses

- **The heartbeats' delay tells what a slow worker costs.** A worker that was stopped for 20 of each 25 ms was suspected, but by Little's law 20 ms
  did not fill the sessions. It stayed active, and cost 6.7 s of traffic in 5 s. It lacks capacity, so its queue grows, and no heartbeat shows that. Counting the
  coordinators' busy sessions gave 0.018 s (one run each, on a busy machine).
- **A verdict concerns only active placements.** Each one reset the link, and so abandoned the catch-ups too: 18 times for 9 shards in one run, and none after the fix.
- **The milder of two reports gives the primary's delay.** For packet loss each is a sample of 32 heartbeats (15 to 156 ms at 10% loss), so their minimum is biased low.
  In `detect_slow_primary` seed 3 (1 of 100 seeds), both voters reported the loss for 1.9 s, yet only 337 of the required 600 ms accumulated.
  If both report `PACKET_LOSS`, the mean of their delays now counts.
