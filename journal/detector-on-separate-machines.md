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

## Third run: where a failover's time goes with witnesses

Witnesses have never run at this size, and they add a stream, an epoch mark and a stored position to each of 6,400 failovers. The only local machine had a load
average of 200, so it could time nothing. The question for the same layout: which phase of a cut is the longest, and which code runs in it? The
coordinators and one worker machine record a CPU profile with timestamps.

One run of 5d8fb81a. These hosts withheld 13% of the workers' CPU time, and 48% on one machine. No answer was wrong and no write was lost.

| | |
|---|---|
| 45 s without a fault | 1.14 s of disruption; 19,990 deactivated placements; 6.6% of the time on one placement |
| a rack and the primary are cut off | **15.2 s of disruption**; 558 failed requests; restored in 49 s |

| time after the cut | event | cause |
|---|---|---|
| 0.17 s | The election ends. | The primary's cut began 0.07 s after the rack's. |
| 0.21 to 0.45 s | The workers connect. | Handshakes and complete updates. |
| 0.44 to 0.84 s | The placements change. | The primary's main loop was 85% busy. |
| 1 to 5 s | Some shards fail with `55000`. | Their other worker had been deactivated as slow, and a deactivated worker replaced nobody. |
| 17 to 31 s | Nearly all requests are slow. | Another machine became slow, and only silence deactivated during a repair. |
| until 49 s | 310 repairs start each second. | The quota stayed at its minimum, since the primary's 4 cores often had 5 runnable threads. |

During the repair the primary's main loop was 60% busy, over a quarter of that in the arbiter and in health configurations. The slow machine got 6,805 catch-ups, which were all abandoned
2 s later. So the wrong guess was that the failover itself is the largest part: it cost 2.9 s, and the second slow machine 11 s.

## Fourth run: do the fixes hold?

f4439335 addresses each row but the last. Its tests show the rules on a few workers, but not the primary's load or the real machines' noise. The same layout answers that.

One run, on other and noisier machines: their hosts withheld 17% of the workers' CPU time, 59% on the worst worker and the worst coordinator, and 19% on the client.
A backlog drained at only 35,000 to 39,000 operations/s, so the load was about 80% of saturation.

| | |
|---|---|
| 45 s without a fault | 6.4 s of disruption; 30,747 deactivated placements; 12.7% of the time on one placement |
| a rack and the primary are cut off | **The backlog never drained:** 60 s of disruption in 60 s. No shard was unavailable. |

The new primary had all 380 workers within 21 ms, instead of 240, and the slow machines took 168 shards over through their witnesses within 0.9 s. But deactivating slow machines
during the repair was a wrong guess as built. The backlog filled the sessions, the arbiter blamed that on whichever machine was the most delayed, and it deactivated seven in
turn, some repeatedly. Each return started 6,400 rejoins at once. The primary's loop was 78% busy, a fifth of that in retrying their postponed cutovers, and it was replaced four times.

## Fifth run: the same machines for both versions

The next commit blames no worker for full sessions during another rack's repair, queues rejoins beyond 512, quarantines up to a quarter of the workers, and paces the primary's polls.
The noise differs so much between sets of machines that only alternating runs on one set can say whether that is better than 0.5.0.

One run each. This set's host withheld 46% of the client's CPU time, and up to 62% on a coordinator, so both versions were in overload before the cut, and the run cannot compare their disruption.

| at an offered 30,000 operations/s | 0.5.0 | the next commit |
|---|---|---|
| completed each second during the repair | 11,000 to 16,000 | 13,000 to 33,000 |
| restore | not within 40 s | 18.7 s |

After the cut, no further machine was deactivated for 20 s, although the sessions were full throughout.

## Sixth run: below saturation

None of the last three sets had the third of spare capacity that the goal assumes. What does the cut cost at 12,000 operations/s, which even the last set could serve? Same layout, both versions.

Twenty 5-core worker machines in 20 racks hold 64,000 small shards, with six 4-core coordinators and one 4-core client. The round trip is 3 ms. The hosts withheld
9 to 15% of the workers' CPU time, and half of it on the slowest machine. A rack and the primary are cut off. Each column is one run, all on the same machines, and none of f37fa5b4 had a wrong answer or lost a write.

```sh
bench/machines/run.py ... start,racks=20,workers_per_machine=20,cache_size_bytes=536870912 load,shards=64000,parcels=300000 \
  traffic,rate=12000,connections=1024,threads=2,no_verify_placements=true,reference_writes=0,schema_change_interval=0,cut=rack-1+primary,avoid=primary,warmup=3,fault_at=20,duration=25,restore_timeout=30,request_timeout=5
```

| | f37fa5b4 | f37fa5b4 | 0.5.0 | f37fa5b4 |
|---|---|---|---|---|
| operations/s | 12,000 | 12,000 | 12,000 | 30,000 |
| disruption, s | 0.10 | 0.45 | 0.50 in 30 s | 1.43 |
| the same before the cut, scaled to that length | 0.11 | 0.20 | 0.44 | 0.10 |
| failed requests | 0 | 0 | 251; some shards stayed unavailable | 0 |
| slowest request, s | 0.53 | 0.77 | 5, the timeout | 0.96 |
| restore, s | 12 | 25 | over 30 | 25 |

The goal is 0.1 s above the healthy figure at 120,000 operations/s. It is missed at a quarter of that rate, so the full rate was not run. Slow machines also keep
shards on one placement and a witness for much of the time: up to a tenth of them when the cut began.

The columns are in the order of the runs, but for 0.5.0, which ran second. Its check of the writes never ended, since some shards had their
only active placement in the rack. Its figures are sums of the generator's lines for each second. With f37fa5b4, former placements took 6, 377 and 3 such shards over within 0.8 s, and no request failed.

| seconds after the rack's cut | 12,000/s | 12,000/s | 30,000/s | before these changes |
|---|---|---|---|---|
| the primary's cut begins | 0.07 | 0.14 | 0.05 | 0.07 |
| the election ends | 0.14 | 0.22 | 0.14 | 0.17 |
| the rack is deactivated | 0.24 | 0.30 | 0.20 | 0.23 |
| the last placement changes | 0.47 | 0.64 | 0.48 | 0.84 |

The workers now register within about 40 ms, before the verdict. All changes were measured only together, and the last column is from other machines.

At 30,000/s the first two seconds cost 0.75 s: a tenth of the requests wait, so they fill the roughly 550 idle connections in under 0.2 s. A slow machine's deactivation 25 s later cost another 0.33 s.
What remains, by size:

- The 6,700 proposals take 0.24 to 0.34 s after the verdict. The primary's loop is busy throughout, at about 40 us for each, and no function has over 4% of the profile. One Raft command
  for each worker that names the lost peer, or applying proposals before planning their repairs, would shorten it.
- A rack that is one machine waits 0.15 to 0.2 s for its verdict. A rack of several machines does not wait, and was not run.
- Each write to a shard with one placement waits for a Raft commit, so after the primary's loss it waits for the slower of the two other voters.
- No run drained a worker for its short episodes, so that rule has only its unit test. Deactivating by cost was not compared with short timeouts again.

## Two findings of the simulator

| scenario | cause | change |
|---|---|---|
| `detect_no_failure`, 1 of 12 seeds | A log sync spanned a pause of all machines, and its worker then reported a stall of 200 ms. | A reported stall starts no earlier than the end of the process's own pause. |
| `detect_slow_worker`, 1 of 80 seeds, also before these changes | A worker with 10% loss stayed active for over a second. The likely cause is that the last 32 heartbeats underestimate a loss that has just begun. | The larger estimate of 16 and 32 heartbeats counts. 0 of 80 seeds failed, which is too few to prove it. |

## The stand-in was not repeated

One 300 s run of `stand_in.py noise,rate=1000` met a load average of 200 and 46% of stolen CPU time. Sessions expired within its first seconds, and it ended with a backlog of 30 s.
It drained no worker, but shows nothing else. So the 0.0026% of [deactivation-by-cost.md](deactivation-by-cost.md) predates these rules.
