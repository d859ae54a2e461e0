# The cost-based detector on separate machines

## The question

One 32-core machine saturates at 27,700 operations/s with 400 workers and 64,000 shards. It therefore cannot measure
disruption at 30,000/s, and its noise is our own guess. Version 0.5.0 passed its local tests and failed on shared virtual machines.

1. Does the noise of real shared machines still deactivate placements at that size?
2. What does the loss of a rack and the primary then cost?

The smallest cluster that is known to show 0.5.0's failure has twenty 5-core worker machines, one for each rack, and six coordinators.
Version 0.5.0 runs on the same machines as the control, since their noise differs from day to day.

## First run: worse than 0.5.0

One run each, on the same machines, with 4-core coordinators and client. No noise was injected. The steps of `bench/machines/run.py`:

```
start,racks=20,workers_per_machine=20,cache_size_bytes=536870912 load,shards=64000,parcels=300000
noise,burst_interval=0,rate=30000,connections=1024,threads=2,duration=90,no_verify_placements=true,cut=rack-1+primary
```

| | 7e7f696 (0.5.0) | b97a62e |
|---|---|---|
| 90 s without a fault: disruption | 0 s | 0.079 s |
| deactivated placements | 13,484 | 11,244 |
| needless rebuilds | 15,246 | 14,355 |
| shards' time on one placement | 0.17% | 5.3% |
| changes of primary | 1 | 0 |
| a rack and the primary are cut off: disruption | 0.20 s | 0.98 s |
| restore; the cut ends after 20 s | not within the run | 22 s |

The wrong guess was the kind of noise. The stand-in had short bursts on every machine. Here nineteen machines were steady, and
one was slow throughout: 89% busy where the others were 31 to 41% busy, mostly in the kernel and its network tunnel. Every needless
deactivation of b97a62e was on that machine, in a cycle of about 40 s. Its workers were deactivated, their shards stayed on one placement
for 25 to 30 s, the placements were replaced, and the relieved machine looked healthy and was filled again. A later
`rebalance()` had not ended after two minutes.

## A local reproduction, and the fix

The `noise` step can now give one machine a CPU quota, so that it is slow only under load:

```
bench/machines/stand_in.py --racks 20 --shards 2000 noise,rate=1000,duration=50,burst_interval=0,slow_cores=0.1,cut=rack-1+primary
```

| wrong rule | now |
|---|---|
| A placement followed the log for 30 s to save a copy of milliseconds. | It follows for `repair_grace_ms`, or four times its copy time. |
| An empty worker without symptoms counted as healthy. | One that was slow for long gets no placement for 5 minutes, doubling. A longer activation backoff would have rebuilt large shards after 3 s of slowness, so this is a second timer. |
| A silent rack on one machine waited until the sessions were full, or had cost 0.05 s. | It waits for at most 150 ms. So each longer pause of such a rack deactivates it. |
| Every suspect synced its log 200 times a second, to show whether its disk had recovered. | Only after a `STALL`. |

One run each on a busy machine. The four changes were measured only together. The slow machine holds 200 placements.

| | rebuilds | time on one placement | cut: disruption |
|---|---|---|---|
| b97a62e3 | 200 | 5.6% | 0.105 s |
| the fix, with no silence counted as slowness | 813 | 0.49% | 0.014 s |
| 4ac5e273, which counts pauses of up to 600 ms | 200 | 0.47% | 0.017 s |

Still open: a leader asks a repair target for its position every 20 ms, also while its activation is postponed. With 6,400 placements on one machine, that is
up to 320,000 appends a second, which may have kept it slow. It was not measured. A slow worker's placements are also still deactivated before their replacements exist.

## Second run

The reproduction has a thirtieth of the load, so it cannot say whether the cut at the target size is still worse than in 0.5.0.
The same layout and steps answer that, again with 0.5.0 as the control.

These were other machines. Their hosts withheld 1 to 14% of the CPU time, and 41% on one. One run each, with each commit's own load generator.
No run had a wrong answer or a lost write.

| | 7e7f696 (0.5.0) | aa765c4 |
|---|---|---|
| 90 s without a fault: disruption | 0.032 s | 0.26 s |
| deactivated placements | 23,358 | 13,404 |
| needless rebuilds | 23,768 | 12,988 |
| shards' time on one placement | 1.2% | 2.5% |
| changes of primary | 1 | 0 |
| a rack and the primary are cut off: disruption | 0.27 s | 1.02 s |
| failed requests | 30 | 0 |
| restore; the cut ends after 20 s | not within the run | 25 s |

The cycle is gone: two slow machines were each deactivated once. But the goal is missed, and three figures are still worse than in 0.5.0.

- A deactivated machine leaves 6,400 shards on one placement until they are rebuilt. It should be drained, with its replacements active first.
- The wait for a one-machine rack was the wrong guess for the cut. By the new primary's log, counted from the start of the silence, the election ended at 80 ms
  and the verdict came at 100 ms. The workers then took until 370 ms to connect to it, and the placements changed between about 370 and 650 ms. The next steps are
  therefore a standing connection from each worker to each voter, and cheaper failover proposals.
- The median latency before the cut was 16 to 19 ms, against 13. That alone keeps half of the pool busy. Whether the generator, the server or the hosts caused it is unknown.
- `kintsugi bench` was not run in alternation here, so a drift of the hosts' noise may explain part of each difference.
