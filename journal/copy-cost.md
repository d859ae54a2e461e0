# The CPU time of a copy

The goal is 1.2 CPU seconds per GB on both sides together. `bench/compare/compare.py ... copy` measures it.

A profile of idle copies of 455 MB over loopback contradicted the guess that copies in user space dominate. `memmove` had 5.6% of the samples, XXH3 6.8%, and waking other threads over 12%.
So those copies remain; larger chunks are the next thing to try.

| build, at a load average of 165 | CPU s/GB |
|---|---|
| Before | 1.05 / 1.22 / 1.11 / 1.32 |
| XXH3 with AVX2, and direct writes synced every 16 MiB instead of 4 | 1.16 / 1.00 / 1.15 / 1.02 |

The ranges overlap, and the two changes were not measured apart. At a load average of 9 the first build took 1.29 to 1.79, under a profiler.

## Compression

LZ4 was on for every real address. It is now on only while the network is the limit: for half of a period the sender had a chunk that it could not send, less the time for which the target reports that it held chunks back.
Without that report, a slow disk on the target would look like a slow network. Compression ends that wait itself, so it also stays on while it beats the last uncompressed rate by a fifth.
The policy is tested against a model. Its gain on separate machines is not measured.
