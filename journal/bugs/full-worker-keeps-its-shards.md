# A worker whose disk another program had filled kept its shards, and looked healthy

**Found by** a model that followed the runbooks on the package. Inserts on the worker's shards got `53100` for as long as the disk was full, although other workers had room.

| cause | fix |
|---|---|
| A leader refuses such a write before it reaches the log, so the log never stalled, and no peer took over. | Below 1/32 of `min_free_disk_bytes`, the primary moves the worker's leaderships and placements to workers that have room. |
| Exactly 0 free bytes meant "no report", so the primary kept the last figure, and chose the worker as a target. | A worker reports at least 1. |
| The only alert predicted the trend, which is flat on a full disk, and `kintsugi status` said nothing. | Both name a worker with less than twice the default `min_free_disk_bytes`. |

**A failed attempt.** Moving only the leaderships did not help: a leader also refuses inserts for a full follower, which then gets no entry that would deactivate it.

**A gap.** A tester, a model, found that a full worker that was alone in its rack kept its shards, since a move may not bring two placements into one rack. It now leaves as a draining worker does.

**Cost.** Inserts on a shard fail until its move ends, unless another write deactivates the placement first. Free space is reported in steps of 8 MiB, so a slow fill below a small `min_free_disk_bytes` may be missed.

**Test.** `test_a_full_worker_reports_it_and_hands_its_shards_over` in `tests/cluster/test_filled_disks.py`.
