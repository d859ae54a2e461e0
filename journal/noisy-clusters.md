# Failure detection in a noisy cluster

## Problem

[On 400 workers](main-job.md), a078d397 logged 3,595 suspicions in ten minutes. Nine in ten were `NETWORK_DELAY`, with a median length of 0.6 s. Apart from the two racks that were cut off, it deactivated
workers of eight machines, most of them with all 3,200 placements, and replaced the primary twice. The logs show three rules at fault.

| rule | what happened |
|---|---|
| 3 s at the equivalent of 100 ms, within one episode | That sum never fell, so a lasting mild delay always reached it. One machine went while only 0.3% of the requests were slow, and two more during a restore. |
| Full sessions are charged to the most delayed rack, unless four racks had a symptom within 9 s | A quiet half minute preceded a saturating run, which then deactivated two machines within 2 s. |
| A slow primary is replaced after a tenth of its timeout while any shard has one placement | Each needless deactivation, and each restore, made an election likely. |

The slowest machines also changed every few minutes, so even a drain often comes too late to help.

## Options

| option | verdict |
|---|---|
| Never deactivate a worker that answers | A machine with 300 ms of delay fills 6,000 connections at 120,000 operations/s, and one starved worker of six [costs all traffic](deactivation-by-cost.md#wrong-guesses). Not built. |
| Larger budgets everywhere | The same for a quiet cluster, where the first suspect really is the cause. Not built. |
| Drain where the old rule deactivated, after 3 s | Built first. By the logs it would have emptied four machines within 15 s of saturation. Now 18 s. |
| A noise window of 30 s | Built first. It would have missed the overload above, so the window grows with the cluster. |
| **A quiet cluster keeps its rules. A noisy one acts only on one uninterrupted silence, or on a cost that stays above that of a drain.** | Chosen. [The manual](../docs/failure-detection.md#noisy-clusters) has the rules. |

One sum that also falls replaced the episode's 3 s and its tolerable part. `PrimaryArbiter` applies the same distinction to the primary, and remembers the last election.

## Measurements

The real cluster, one run of each. The second set of hosts was noisier: they withheld 17 to 25% of the CPU time, and up to 72%. It also had the changes of repairs and reference writes.

| | a078d397 | 5ab1f2a0 |
|---|---|---|
| changes of primary without a fault | 2 in ten minutes | 0 in eight |
| machines deactivated during the restore, at 120,000/s | 2 | 0 |
| runs at saturation that deactivated a machine | 2 of 2 | 1 of 5, just after a restart of all nodes |

5ab1f2a0 also deactivated three machines while the generator checked the writes after a run. Its log does not name the rule. Peers also timed out after 1.5 s in those phases, so these were probably delays above 300 ms.

The step `main-job` with 80 workers on 40 machines, 4,000 shards and `rate=2000,steal=0.31`, which pauses the slowest machine for 87% of the time. The load average was 130 to 210.
One run of each version failed to open its 1,024 connections, so the step now uses 384.

| 40 s without a fault | a078d397 | ee6e2c8e |
|---|---|---|
| shards' time on one placement and a witness | 0.82 / 0.40% | 0.84 / 0.01% |
| requests over 100 ms | 0.65 / 0.47% | **1.7 / 3.6%** |

The second row is the price: requests wait for such a machine for 18 s or more. The 0.84% had another cause. Each 40 ms pause of the rack's other machine looked like the rack's loss, so a rack with a machine that
keeps pausing now needs `SILENCE`, which takes 50 ms longer. The four later runs, with `steal` of 0.25 to 0.28 and load averages up to 290, deactivated nothing and kept their primary.

## Detection became slower on the noisier hosts

The primary's silence was acted on 129 and 344 ms after its cut, against about 70. No log shows the observers' findings, so these causes come from reading the code. Each has a unit test, and none was timed on machines.

| cause | change |
|---|---|
| The election waited for the rack's verdict, which the new rules had made a condition. | Silent workers on two machines of a rack suffice. |
| An observer restarted a peer's silence at each of its own pauses, so one on a busy host never reported. | Only the pause is subtracted. |
| `SILENCE` took eight round trips with their queueing delay, and a worker with `NETWORK_DELAY` shows no shorter silence. | Eight unloaded round trips. |

The arbiter led the profile of the primary's loop, since each changed report ran it. It now runs at most every 4 ms with 400 workers. The gain was not measured.

## Leader swaps

They ran at 100 to 450 a second. In five windows of 13 to 30 s, 34 to 63% of them were net moves between machines, mostly away from the slow ones, and under 7% repeated a shard.
The others passed the surplus on to even out the counts, or refilled a machine that had just shed. Counts may now differ by an eighth, and leaderships return after two minutes.
One run of each on the stand-in, side by side at a load average of 290, had 6,263 and 5,312 swaps, which shows little.

**Open.** Whether shedding helps at all with 80 leaders for each worker is unknown. It takes 20 s, and a read needs the follower too. Alternating runs with `balance_leaders=false` on noisy machines would tell.
