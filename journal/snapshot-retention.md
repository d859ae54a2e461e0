# What a long snapshot retains

## Problem

An open snapshot kept the old version of each changed page: 18 to 23 KB for each parcel event. At 30,000 writes/s on 400 workers, an export reached `snapshot_retention_bytes` after about 50 minutes.

## Options

| option | result |
|---|---|
| Raise the limit | Rejected on paper: each retained page also takes 128 bytes of memory, 8 GB a day. |
| Compress each old page | Rejected on paper: LZ4 gains 2.1 times. |
| Compress it with its new version as the dictionary | Chosen. A checkpoint does it, for snapshots that retain 256 KiB. The snapshot then tracks the new version as it tracked the old one. |

In `PageDeltasTest.AnInsertRetainsMuchLessThanItsPages`, an insert into a table with one index retains 611 bytes instead of 8,192.

One run on a worker right after a bulk load gave only 7.9 KB instead of 10.8, by the size of its spill file. That file also holds other pages, so a metric now reports what a snapshot retains.

`bench/scale/export_retention.py` runs 5,000 writes of the parcel mix on a shard of 500,000 parcels, at 97b3fa1f:

| | bytes per write | a day at 150 writes/s on a worker |
|---|---|---|
| Whole pages: the same metric just before the checkpoint | 6,602 / 6,394 / 6,280 | 81 to 86 GB |
| Deltas | 1,359 / 1,208 / 1,209 | 16 to 18 GB |

The log comes on top. It counts in whole segments, of which these runs filled none. Busy keys share pages here, so a shard of 40 GB would retain more per write.

## What went wrong

`test_a_backup_image_ends_before_its_old_pages_fill_the_disk` no longer reached its limit: LZ4 shrinks an old page of repeated text whatever its new version is. Its rows are now incompressible.

## Not done

The default `snapshot_retention_bytes` stays at 4 GiB, so a day needs a higher setting. The deltas' index and the pool's handles would then take about 1 GB of memory, by calculation.
