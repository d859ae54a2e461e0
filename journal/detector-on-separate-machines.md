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
