# The steps of a rack's failover on 400 workers

## Problem

At 30,000 operations/s, [the loss of a rack and the primary](detector-on-separate-machines.md#sixth-run-below-saturation) changed its last placement after 0.48 s.
A tenth of the requests wait meanwhile, and fill the idle connections in 0.18 s. From then on all requests wait. So the goal of 0.1 s of traffic needs a failover
within about 0.27 s. No log line told when a shard served again, so `failover finished`, `applied deactivations` and `failover_timeline.py` came first.

## Roofline

Calculated for a round trip of 3 ms, a log sync of 2 ms, 12 us for each send, and 3 us for each proposal and node.

| step | ms |
|---|---|
| Detection: 30 ms, four round trips and a report | 50 |
| Election: pre-vote, vote with two syncs, first commit | 15 |
| 380 verdicts out, and 6,400 proposals back | 13 |
| Commit and apply | 25 |
| 380 configurations out | 7 |
| Epoch mark, witness and stored position | 12 |
| total | about 120 |

A rack that is one machine adds 100 ms of deliberate waiting.

## The primary's profile

The premise was that 6,400 separate proposals cost the time, and that one Raft command for each lost worker would remove it. That was a wrong guess. A worker's proposals
already share one command, and all workers' share two or three entries. Parsing and serializing them took 8 of about 150 ms. Each needs its proposer's own
`min_position`, so a shorter command would need a new format and save little. The rest was spread widely.

```sh
bench/machines/stand_in.py --machines 20 --workers-per-machine 20 --racks 10 --shards 32000 \
  traffic,rate=1000,connections=256,threads=1,no_verify_placements=true,reference_writes=0,schema_change_interval=0,cut=rack-1+primary,avoid=primary,warmup=2,fault_at=5,duration=10,restore_timeout=2
```

The nodes had `failure_timeout_ms=1500` and `session_lease_ms=10000`, since the machine's load average was 60 to 180. That also makes its elapsed times useless. The table has the
CPU time of the new primary's main loop in the 1.8 s after the cut, from `perf record`, for 6,400 removals. The versions alternated, and no run had a wrong answer or lost a write.

| ms | 0.6.0 | with the changes below, but for the last |
|---|---|---|
| `ReplicatedLog::DoWork`: propose, apply and publish | 78 / 77 / 74 | 50 / 54 / 53 |
| of that, the workers' updates | 30 / 34 / 32 | 10 / 10 / 11 |
| of that, the state machine | 19 / 16 / 15 | 16 / 17 / 16 |
| `ProposalGate::Submit` | 9 / 10 / 10 | 13 / 9 / 9 |
| sends, including heartbeats | 52 / 48 / 46 | 43 / 51 / 49 |

## Changes

| change | gain by itself |
|---|---|
| A shard's configuration is serialized once, on an arena, instead of for each of three workers. The count of workers is cached. | The second row above. |
| The gate validates a proposal once instead of three times. | None measurable. The first validation pays the cache misses. |
| `IdTable` copies a leaf of 8 shards instead of a chunk of 128. | In a loop over 64,000 values, a copy and 3,200 / 300 / 30 edits take 1.7 / 0.2 / 0.014 ms instead of 4.0 / 0.8 / 0.062. A random lookup takes 103 ns instead of 84. The profile above shows no gain: its removals hit a fifth of the shards in one or two entries, and so most leaves. |
| A sole placement asks Raft to store its position when its own log is durable. It had waited for the witness first, although the design said "in parallel". | The shorter of those two waits, on each write of a degraded shard and on each epoch mark. A simulated test shows the order; it was not timed. |
| A witness holds an append that precedes its appointment. | A refusal cost a round trip and a tick of 10 ms or more. Not timed. |
| The voters count degraded shards, instead of scanning all shards at each report while the primary is silent. | The scans took 13 ms before the election in one profile. |
| The election starts when a worker is silent too, before that is deactivated. | Only for racks of one machine, whose verdict waits. Not timed. |
| The primary flushes the commit index before it applies a large entry. | The followers apply in parallel with it. Not timed. |
| Repair planning yields to a large failover. | It took 8 ms within the failover. The first version yielded for 150 ms from the last proposal, which a starved primary outlasted; it now counts from their application. |

## On separate machines

One run of 957f0421, which has neither the leaves nor the held appends: forty 3-core worker machines in racks of two, 64,000 shards, 30,000 operations/s. Its hosts withheld up to 60% of the CPU time.
The machines' clocks differ by tens of milliseconds.

| ms after the cut | first | median | 90% | last |
|---|---|---|---|---|
| the primary is suspected, and replaced | 102 | | | 127 |
| the workers are registered, and get the verdict | 137 | 143 | 150 | 311 |
| the primary applies 6,579 removals | 220 | 253 | 253 | 447 |
| the shards serve | 202 | 316 | 424 | 588 |

The pool was saturated before the cut, beside the repairs of slow machines' shards, so the run's disruption (6.1 s, and 6.3 s before) says nothing about the failover.
The earlier run had other machines, and racks of one, so the two cannot be compared. The median is 2.6 times the roofline.

The tail belongs to slow machines. One registered 100 to 170 ms after the others. From its new configuration, a worker needed 23 to 248 ms, as the mean of each machine.

## Not done

- Proposing first the shards on which requests wait: at most 450 of 6,400 at this rate. It would free the pool about 50 ms earlier, by estimate. A follower does not know
  of requests that went to its lost leader, so coordinators would have to tell it.
- Serving reads before the epoch mark's position is stored. That would save a Raft commit, but changes a safety rule.
- The arbiter takes 13 to 31 ms of the primary's loop in the profiles above, and the planner's bookkeeping 6 ms before the updates are flushed.
- No attempt was made to reproduce the [failover during a bulk load](deactivation-by-cost.md), so its cause is still a guess.

## Later changes

With [reference writes](reference-announcements.md) out of the way, the shards of a rack served again 290 to 500 ms after its loss on 400 workers, and later on hosts that withheld more CPU time.
After the verdict the path has ten one-way trips and three syncs, and a trip takes 10 to 50 ms on loaded machines. A profile of the primary, for 6,400 removals on 200 workers, is flat:
sends take 30% of its loop, applying and publishing 27%, and receiving 17%.

| change | gain by itself |
|---|---|
| A registering worker gets only the reference writes that it has missed, out of the last MiB. | It got all reference rows, and the verdict waited behind them. That happened to every worker if the primary died just after a write. A simulated test shows it; not timed. |
| Raft entries of 16 KiB or more are compressed, other than the fragments of large commands. | A proposal takes 6.5 bytes instead of 46, for 0.1 to 1.7 ms of each entry. For 6,400 removals and 17 peers that is 0.7 MB instead of 5 MB, which the primary sends before the workers' configurations. At 65 MB/s it would save 66 ms; not timed. |

| tried or considered | result |
|---|---|
| Up to 16 rounds of stored positions at once during a large failover, instead of one | In the simulator, at a round trip of 8 ms, the requests of a failover took 112.7 ms instead of 115.2 (20 seeds). Each round is an entry for every coordinator, so it was dropped. |
| Serving reads before the epoch mark's position is stored | It would save four trips and two syncs, 77 ms on 400 workers, for the reads of half of the shards. But a leader that then lost its mark with an old disk would go unnoticed, and a later takeover could revive a denied write. |

So 0.3 s is met only on quiet hosts. The obstacle is the number of trips, each of which waits for a starved machine.
