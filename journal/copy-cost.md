# The CPU time of a copy

The goal is 1.2 CPU seconds per GB on both sides together. `bench/compare/compare.py ... copy` measures it.

A profile of idle copies of 455 MB over loopback contradicted the guess that copies in user space dominate. `memmove` had 5.6% of the samples, XXH3 6.8%, and waking other threads over 12%.
So those copies remained at first.

| build, at a load average of 165 | CPU s/GB |
|---|---|
| Before | 1.05 / 1.22 / 1.11 / 1.32 |
| XXH3 with AVX2, and direct writes synced every 16 MiB instead of 4 | 1.16 / 1.00 / 1.15 / 1.02 |

The ranges overlap, and the two changes were not measured apart. At a load average of 9 the first build took 1.29 to 1.79, under a profiler.

## Copies in user space

A second profile, of 401 MB on another processor, did have `memmove` first, with 14% of the samples. A chunk was copied into the output buffer, into the input buffer, within it, and into the block to write.
The source now sends from its read buffer. The target sets `SO_RCVLOWAT` to the rest of the chunk, and ends each receive just after the next header, so a chunk arrives in one piece.
Without a rate limit, neither side waits for the pacer's timer, so a block's chunks and their replies share loop iterations. These three were measured only together, at a load average of 20 to 80:

| build | CPU s/GB | samples for three copies | `memmove` |
|---|---|---|---|
| Before | 1.57 / 1.43 / 1.39, and 1.44 / 1.39 / 1.35 | 9,307 | 14.2% |
| After | 1.32 / 1.36 / 1.36, and 1.40 / 1.28 / 1.31 | 7,783 | 5.8% |

The rest is the kernel's three copies (24%), its zeroing of socket buffers (6%) and the checksums of both sides (12%). Larger chunks would need a negotiation with version 0.6.
`dd` wrote this disk at 800 to 875 MB/s in blocks of a chunk's write, and at 970 to 1,300 with larger blocks or after `fallocate`, in single noisy runs. Neither was built: a longer write delays the log's syncs.

On another 32-core AMD EPYC machine, `bench/compare/compare.py --shards 1 --parcels 132000 copy` alternated with 0.5.0. Its CPU time includes the idle nodes.

| build | MB/s | CPU s/GB | seconds that the host withheld during the whole run |
|---|---|---|---|
| 0.5.0 (7e7f696) | 890 / 826 / 526 | 2.53 / 2.68 / 3.33 | 0.5 / 16 / 78 |
| 47e787b6 | 691 / 601 / 541 | 2.03 / 2.19 / 2.57 | 445 / 12 / 185, in runs three times as long |

So a copy costs a fifth less, but **an idle one is probably slower**. The runs above were too, at 380 to 583 MB/s against 572 to 950, which was taken for noise at the time.
The cause is not established; waiting for whole chunks, and sending replies together, are the suspects. Both goals are missed.

`--parcels 2950000 --seconds 8 kill-rack` at 47e787b6 restored 3.1 GB in 6.7 and 7.4 s, with 2.7 and 0.24 s of disruption. A third run gave no figures within 130 s, while the host withheld the most.

## Compression

LZ4 was on for every real address. It is now on only while the network is the limit: for half of a period the sender had a chunk that it could not send, less the time for which the target reports that it held chunks back.
Without that report, a slow disk on the target would look like a slow network. Compression ends that wait itself, so it also stays on while it beats the last uncompressed rate by a fifth.
The policy is tested against a model. Its gain on separate machines is not measured.
