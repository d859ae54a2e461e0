# Restoring thousands of small shards

## Problem

On 400 workers, the 6,400 placements of a rack that was cut off with the primary took 16 to 47 s to restore. The limit is about 3 s: no
cutover is granted before the dead primary's lease ends, and the grace period of 2 s overlaps that. The logs of two such runs showed:

| observation | cause |
|---|---|
| 320 to 400 repairs a second at 120,000 operations/s | The start quota halved whenever the primary's loop or the clients' pools were busy, which they are after every failover. |
| The last 500 repairs took 7 s | Two workers had been emptied earlier. As the least loaded partners they got 352 and 351 repairs, against a mean of 18. |
| Moves ran while shards had one placement | Priorities applied only within one source's queue. |
| `rebalance()` took 163 s after the return | For 132 s nothing moved: a few displaced shards waited to hand their leadership to quarantined workers, and all balancing waited for them. |
| 2,600 to 18,000 leaderships moved within seconds | Leaders were evened out exactly, by 16 swaps per worker in each round, so each surplus travelled along the ring. |

Reading found two more costs. Each step of each repair was a Raft entry of its own, and went at once to the witness and the former placement too. And every SQL loop of
every coordinator pinged each repair target, and each follower of a delayed leader, five times a second: by calculation up to 216,000 pings a second with 108 loops.

## Changes

Each change's own gain is from the simulator, enlarged to 100 workers in 20 racks and 16,000 unwritten shards, with 20 ms added to each packet and one emptied worker.
It has no traffic and no CPU time, so it shows only waiting. 1,617 placements are lost. One seed, and one change removed at a time:

| build | restore, s | Raft entries |
|---|---|---|
| All changes, with the second version of the quota below | 5.4 | 250 |
| Without a quota by worker count: 8 starts per tick | 10.0 | 483 |
| Without spreading over targets | 9.2 | 492 |
| Without batching of commands | 5.6 | 2,805 |
| Without releasing the slots before the cutover | 5.3 | 271 |
| Without four small shards to a slot | 5.2 | 238 |
| Without both | 6.0 | 270 |
| With probes of every target | 5.4 | 253 |

The two changes to slots replace each other here, because an unwritten shard needs no copy. Sharing stays for a rack that returns, whose 20 workers are the targets of all repairs; that gain was not measured.
The probes cost packets and no time. They, and the updates that now wait for a worker's next message, were not measured alone.

At 400 workers, 64,000 shards and 2 ms per packet, the simulator's restore fell from 9.0 to 3.9 s, and its entries from 9,055 to 269.

`bench/scale/small_shard_restore.py`, with 40 workers, 6 coordinators and 1,280 lost placements, on a machine that other work saturated. The second pair also has other changes to packets:

| load average | build | restore, s | per placement: Raft entries | coordinators' TCP segments | their control loops' CPU, us |
|---|---|---|---|---|---|
| 56 | before | 5.9 | 1.44 | 31 | 1,174 |
| 38 | first version | 4.3 | 0.20 | 14 | 743 |
| 82 | before | 21.5 | 0.81 | 71 | 1,231 |
| 95 | final | 11.7 | 0.08 | 19 | 667 |

A third run of the old build failed at a load average of 180, and the series was stopped. A placement still costs the workers 6 to 10 ms of CPU time, its failover included. No profile entry stands out but the creation of files.

## The quota

| version | result |
|---|---|
| One start per tick for two workers, once the previous tick's starts are applied | On 400 real workers: 5.5 s at 120,000 operations/s, and 8.3 s at 68,000 on hosts that withheld up to 72%. The second ran at 2,000 a second, which fits commits of 100 ms. On 40 workers with few cores, the other shards' median rose from 4 to 180 ms in one run. |
| One for four workers, with two ticks unapplied | The same 2,000 a second, by calculation. Simulated with 50 ms added to each coordinator's packets: 9.9 s. |
| **One for four workers, with eight ticks unapplied** | 6.2 s in that simulation. |

I had expected the commit latency to show the repairs' own load. Once their commands are batched it shows mostly the hosts' noise, so it is only a backstop now.

## After the return

- Faster repairs ended before a new primary marked the silent rack down, after 3 s. Its placements then did not count as displaced, and a rebalance copied others: 3,117 moves for 1,617 placements and an empty worker.
  A worker that its observers find silent is now down after 1.2 s, and the same run has 1,616 moves without a copy.
- Moves start at 640 a second at most, and leaders are evened out at 480, to within a 32nd. The simulated rack of 20 workers has its placements back in 11 s. Five workers got their 800 leaderships back in 1,008 swaps.
- The first limit on swaps also counted the postponed ones, and returned only 95 leaderships a second.
- A rack that returns during the restore cancels the queued copies, and all repairs then go to its own workers: 5.5 s in the simulator. Finishing the copies would restore sooner, but triple the work. That was not changed.

The effect of a return on traffic was measured only once, on the shared machine: the seconds' p99 rose from about 11 to at most 46 ms.

## Not done

Other shards are still delayed while the repairs run on busy cores: the p99 of the worst second was 147 ms, against 11 to 48 before the fault. The reference scenario's large shards were not measured again.
Their restore ends with the slowest source, which none of these changes helps.
