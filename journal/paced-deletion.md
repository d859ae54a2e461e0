# Freeing large files in steps

The last close of a removed file frees its blocks in one journal transaction, and every log sync waits for that.

A script removed 1.5 GiB beside a loop of 4 KiB appends and syncs, on ext4 with `discard`, twice each, on a shared machine at a load average of 14. Each step was followed by an equal pause.

| step | slowest sync, ms | duration, s |
|---|---|---|
| the whole file | 21 / 57 | 0.21 / 0.26 |
| 64 MiB | 13 / 7 | 0.64 / 0.41 |
| 8 MiB | 7 / 35 | 0.72 / 0.89 |

Chosen: 32 MiB, and a pause of twice the step's time. It was not measured under a cluster's traffic.

The file system layer does it, so it covers dropped and replaced shards, abandoned images and spill files alike. Truncating in `PageFile::Remove` would have damaged the snapshots that still read the file.
A file is truncated only if it has no link, and a write lease proves that nobody else has it open. On a disk with under a tenth free, it is freed at once.
