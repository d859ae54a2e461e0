# Flapping workers

The backoff of [deactivation by cost](deactivation-by-cost.md) has replaced this suspension.

## Problem

A worker on a host that stole half of its CPU time was silent for over 300 ms again and again
([separate-machines.md](separate-machines.md#one-slow-machine)). Each time it returned, its placements caught up from the log
within milliseconds, so each silence stalled all its shards for the failure timeout.

To confirm it, one of six local workers was paused for 0.6 s after every 2 s, 12 times, under 3,000 operations/s for 32 s. Three
runs each, on a busy machine:

| | placements made inactive | disruption, s of traffic |
|---|---|---|
| placements always return | 108 / 108 / 96 | 0.97 / 0.94 / 0.99, growing with each pause |
| suspended at the third failure | 24 / 24 / 27 | 0.24 / 0.29 / 0.24 |

## Options

Only the last was built.

| option | verdict |
|---|---|
| Leave it only followers | Writes and read confirmations wait for a follower too. |
| Let it catch up, and then drain it | Each failover raises the epoch, which abandons the move. A long copy would never finish. |
| Record the suspension in Raft | It changes the metadata format. A new primary only pays three more failures. |
| **The primary gives it no placements for a time** | Its shards are rebuilt elsewhere after the usual grace period. |

The price is that its shards have one active placement until they are copied, although a catch-up was available. So the first
suspension is only 30 s, and its end cancels unfinished copies like any return. It doubles up to 16 minutes while the worker keeps
failing within a minute. At most a sixth of the workers are suspended, so that an overload of the whole cluster leaves targets.

A restart clears the count. A crash resets connections and costs almost no disruption, and an operator who has fixed the machine
needs a way to end the suspension.

My first test expected the placements to move back after the suspension. They do not, because only a worker that is down keeps the
files of rebuilt placements. That is the safer behaviour, and `kintsugi.rebalance()` moves them.
