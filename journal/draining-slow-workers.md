# Draining slow workers, and full pools under noise

## Problem

On [separate machines](detector-on-separate-machines.md), 2 to 13% of the shards' time was on one placement without a fault. The goal is 0.01%. Two rules deactivated workers that answered.

## A steady, moderate delay

Any delay above 25 ms ended in a deactivation, through the budget or after the equivalent of 3 s at 100 ms. The drain needed 6 s of the same time, so a steadily slow worker never reached it.

| option | verdict |
|---|---|
| Never deactivate a worker that answers | One worker of 12 with 150 ms of delay would slow a sixth of all requests for the whole copy. Not built. |
| Drain at 3 s if the episode has cost under 5% of the traffic | Built first. The steady cost still used three quarters of the budget, and one noisy run deactivated the machine within seconds. |
| **A tolerable delay spends no budget, and starts a drain at 3 s** | Chosen. [The manual](../docs/failure-detection.md#the-cost-of-waiting) has the rule. |

The severity counts twice in that rule, because the linear model overestimates a moderate delay. For 45 ms on a twentieth of the workers it predicts 0.3 s of disruption in 10 s, and the stand-in showed 0.02 s.
The limit of 0.02 is a choice, not a measured optimum.

A drain moved all followers before its first swap, and began only at the balancer's next idle round, up to 5 s later. It now begins at the verdict, with the swaps.

## Full pools under noise

A run on 40 shared machines with 400 workers had 12,179 deactivated placements in 30 s without a fault. Its client machine was the bottleneck, so the pools were full. By the primary's log of that run and the next two:

- There were 4,454 suspicions that ended. Their median length was 0.5 s, 90% ended within 1.8 s, and 99% within 5.2 s.
- At each of the 12 deactivations without a fault, of one to ten workers each, 3 to 7 machines had a suspect. Eight came within 0.5 s of the suspicion.

The log does not name the rule, but only the blame for full pools spends a budget that fast on a fortieth of the workers: it charges 3 s per second to the most delayed rack. Deactivating did not empty the pools.
That blame was built for one starved worker in a quiet cluster, and still applies there. Once four racks have had a symptom within 9 s, it must last for 3 s.

The price: in a noisy cluster, a machine that really is the bottleneck fills the pools for 3 s instead of at most 0.8 s.

This rule has only its unit test, `ArbiterTest.BlamesExhaustedSessionsOnlyOnALastingSymptomWhileManyRacksAreNoisy`. The stand-in cannot fill the pools beside real noise.

## Measurements of the drain

100 workers on 20 machines, of which one delays its packets by 45 ms. Alternating, at a load average of 80 to 180. No request failed.

```sh
bench/machines/stand_in.py --racks 20 --shards 2000 noise,rate=1000,duration=25,burst_interval=0,slow_delay_ms=45
```

| | time on one placement | disruption |
|---|---|---|
| before | 0.85 / 0.89 / 0.89% | 0.08 / 0.11 / 0.06 s |
| after | 0 / 0 / **0.36%** | 0.08 / 0.01 / **1.15 s** |

Both versions copy the machine's 200 placements, which that step counts as needless. In the last run, workers of other machines stalled a second after the drain began, and the slow machine and one
other worker were deactivated. Whether the drain's own load or the host caused that is unknown.

Not repeated: 20 minutes of bursts, and 1% of packet loss. A machine with a CPU quota of 0.1 cores is silent for 0.7 s at a time, which these rules do not change: before them it left 0.67% of 30 s on one placement.
