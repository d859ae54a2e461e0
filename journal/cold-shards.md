# Requests to cold shards

## Problem

On 400 workers a request took 430 us of a worker's event loop, 60% of it in user space, against 30 us with 24 shards at saturation.
The profile was flat. A worker there has 320 placements and 160 to 400 requests a second, and sleeps between any two messages.

After a sleep of a millisecond nothing is in the CPU's caches or its TLB. A chain of 100 dependent loads on a busy 32-core AMD VM:

| ns for each load | in turn | after prefetching all 100 |
|---|---|---|
| scattered over 64 MB, small pages | 430 to 530 | 70 to 80 |
| the same, huge pages | 310 to 330 | 35 to 45 |
| within 64 KB | 170 to 190 | |

So the loop's user time is about 400 misses for an operation, and what counts is the number of separate objects that it reaches one after another.
The 100 most frequent instructions have a third of the samples. Only 5% are at a function's first instruction, so most misses are of data.
