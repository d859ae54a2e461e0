# The loss of a zone, or of two racks, stalls traffic (open for a zone)

**Found by** the measurements of [five-voters.md](../five-voters.md). The simulator's times run from the fault until one write to each of 24 keys has returned.

## Two racks and the primary: fixed

`ProposalGate` holds a worker that accuses live peers in two failure domains. A new primary counts every worker as heard at the start of its term, so crashed ones seemed alive for 600 ms. Two silent
racks of a small cluster are a general fault, so no verdict ended that. The gate now ignores accused workers whose observers agree on a silence, with or without a verdict.

| 20 seeds | minimum | median | maximum |
|---|---|---|---|
| before | 615 ms | 638 ms | 707 ms |
| after | 53 ms | 72 ms | 277 ms; the next was 104 ms |

The maximum was one write, 210 ms after its shard's failover had ended, and is not explained. Without UDP the hold remains. Two racks that are silent, and not reset, still wait for their peers' timeouts.

Real processes, alternating, at a load average of 80 to 180. No completed run had a failed request, a wrong answer or a lost write.

```sh
bench/machines/stand_in.py --rounds 3 --machines 6 --racks 6 --workers-per-machine 1 --shards 24 --parcels 2000 erase \
  start,racks=6,zones=3,default_placement_count=3,sql_thread_count=2 load,shards=24,parcels=20000 \
  traffic,rate=1000,warmup=2,fault_at=3,duration=8,kill=rack-4+rack-5+primary,avoid=primary,reference_writes=0,schema_change_interval=0
```

| | disruption | slowest request |
|---|---|---|
| before | no result / 0.30 / 0.19 s | no result / 658 / 743 ms |
| after | 0 / 0 / 0.015 s | 96 / 57 / 204 ms |

In the run without a result both killed workers were voters. With the primary, which has a rack of its own there, that is three of five, so the cluster waited, as documented.

Test: `RedundancyTest.FailoverAfterTheCrashOfTwoRacksAndThePrimaryIsNotHeld`.

## A zone 2 ms away: open

The guess was a long chain of round trips. There is none: with 1 ms added to each packet, 24 seeds took 71 to 108 ms, with a median of 91. One seed:

| ends at | step |
|---|---|
| 50 ms | Both other coordinators find the primary silent: 30 ms, four round trips, the jitter and a tick. |
| 57 ms | Pre-vote and vote. |
| 61 ms | The term's first commit. The verdict exists already. |
| 62 ms | The workers have it, on their standby connections, and propose. |
| 68 ms | The proposals commit. Writes to shards that kept their leader return by 73 ms. |
| 75 to 115 ms | The new leaders serve. The simulator gives each background job up to 20 ms. |

Detection is over half of it, and a shorter timeout would deactivate healthy racks. So the protocol leaves almost nothing of the 100 ms for real disks and queues, and at half of saturation each further
millisecond of the stall disrupts two.

Real processes stall for 200 to 300 ms behind the router, and that difference is only partly explained. On a busy machine the proposals' commit took 27 to 70 ms there, against 6 ms above; it needs a worker's vote, on
the copy loop. The new leaders then needed 40 to 50 ms in another run. Without the router and its delay, one run at 2,000 operations/s had 0.006 s of disruption. No code was changed for a zone.

Test: `ZoneLossTest.WritesUsuallyResumeWithinTheLatencyTarget` expects the slowest of 24 seeds to miss 100 ms.
