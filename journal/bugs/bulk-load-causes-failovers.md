# L11: A bulk load that saturated the disks caused failovers

**Found by** the project's benchmarks, and reproduced by a model: six workers, each on a loop device with a write quota of 8 MB/s, load 200,000 parcels. A lack of cores alone did not show it.

**Cause.** Each worker's checkpoints stall its log syncs, at another time than its observers'. They reported `STALL`, and 3 s later the primary confirmed it, however mild it had become. That aborts the open transactions.
A suspect syncs 200 times a second, which kept its symptom alive. Leaders also removed a follower that acknowledged nothing for 1.5 s.

**Fix.** A worker that has logged 64 KiB in one iteration of its loop reports no stall for 10 s, and waits 4 s for its followers. A `STALL` is confirmed only if it stays severe.

| | placements deactivated | load, s |
|---|---|---|
| a078d397 | 100 / 32 | 65 / 51 |
| with the rules for [noisy clusters](../noisy-clusters.md) and the confirmation | 17 / 8 | 46 / 46 |
| a bulk write is 512 KiB of unsynced log | 0 / 4 | 45 / 47 |
| it is 64 KiB at once | 0 / 0 / 0 | 46 / 46 / 44 |

None of these loads failed. The third row probably missed a worker whose batches were small while its syncs were still fast.

**The same mistake on a shared disk.** An idle observer syncs nothing, so it took a stall of the disk that it shares for the peer's. Six stalls of 0.3 to 4 s deactivated a worker in both of two runs.
An observer now syncs its own log while a peer reports a stall, and both runs had no suspicion.

**Cost.** During a bulk load, a disk that really is slow is waited for until the stall timeout or those 4 s. A follower that stalls for longer is still removed, which aborts nothing.

**Tests.** `SuspectedLeaderTest.SlowDiskRemovesNoPlacementUntilTenSecondsAfterABulkWrite`, `SuspectedLeaderTest.StallOfEveryDiskDeactivatesNoWorker` and `ArbiterTest.ConfirmsAStallOnlyIfItStaysSevere`.

## Large rows hid a slow disk

A model that tested failover found that this fix had no end: with syncs of 2 s, one row of 100 kB every few seconds kept the worker active, and other clients fell from 370 to 7 updates a second.
The volume cannot tell the two apart: by estimate a worker of the load above logs 3 MB in 10 s, and one of that test 1 MB. So a worker stops renewing the 10 s once each of its syncs has taken `failure_timeout_ms`
for that long. A slow disk is then waited for about 20 s. A load that leaves no faster sync for 10 s can cause a failover again.
The finder's script then had 8 and 36 updates a second in the first 20 s of two runs, and over 360 afterwards.
`BulkWriteDetectorTest` covers the rule. Four attempts at a test in the simulator passed without the fix too.

**A test that passed by chance.** `SlowDiskRemovesNoPlacementUntilTenSecondsAfterABulkWrite` failed after unrelated changes had shifted the simulator's random numbers. Its client gave up after 5 s, although the rule lets a write wait for the slow follower for 10 s.
With 40 other seeds, that happened 4 times on 67fa20fd and 3 times afterwards. The client now waits for 15 s; the bounds on the removal are unchanged. Those hold for about half of the other seeds on both builds, which also draw other settings; that was not examined.

**An idle leader missed a single large write.** We ran `SlowDiskRemovesNoPlacementUntilTenSecondsAfterABulkWrite` with other seeds, and in 15 of 40 the leader removed its follower after 1.5 s.
The first guess, that the simulator's shrunk limits split the write, was wrong: one row of 320 KB gave 35 of 80. The leader looked at the log's unsynced bytes before the polls that append,
and if its next iteration was the end of that sync, it never saw them. It now looks after the polls, and no follower was removed early in 80 seeds. In one of them a write waited for over 15 s, which we did not examine.
Test: `BulkWriteTest.IdleLeaderWaitsLongerForItsFollowerAfterOneLargeWrite`.

## The load again

`bench/scale/saturated_disk_load.py --parcels 400000 --write-bytes-per-second 4000000`, three alternating runs at load averages of 55 to 99. It rebuilds the first set-up, whose script was not kept,
and its loads are faster at the same quota. So the quota is half, and e8f966f is the control. Each worker wrote about 3.5 MB/s, and no load failed.

| | placements deactivated | load, s |
|---|---|---|
| e8f966f, without the fix | 40 / 0 / 8 | 43 / 44 / 40 |
| 67fa20fd, with the first fix | 0 / 0 / 0 | 38 / 38 / 40 |
| ef3d3058, with the two later ones | 0 / 0 / 0 | 39 / 40 / 41 |

At 8 MB/s, single loads of 100,000, 400,000 and 1,000,000 parcels on 46c570f0 deactivated nothing either. Slower disks were not tried.
