# A follower with a small disk exited, or counted as faulty

**Found by** a model that read the code, and reproduced by another with one worker on a `tmpfs` of 48 or 80 MiB, and `min_free_disk_bytes` of 8 MiB.

| load | before | after |
|---|---|---|
| Four sessions overwrite a row of 100 kB | The follower exited. | Some writes get `53100`. It left and rejoined twice. |
| It returns to 90 MB of its leader's log | It exited. | It catches up in one repair. |
| Another program fills its disk | It exited. | Writes waited up to 1.6 s. It rejoins once there is space. |
| Small updates of a table that fills its disk, or one insert of 77 MB into 32 shards | `placement is faulty`, and only a copy could repair it. | It is deactivated, and keeps its claim to a repair from the log. |

**Cause.** The free space was measured every 450 ms, and the log's growth in between did not count. A follower stored every entry, and no source
checked a repair target's space. Any failed write of the log was fatal, and any fault required a copy, which needs the most space.

**Fix.**

- Each entry counts at once, and a nearly full volume is measured every 2 MiB.
- A repair target pauses its source while its log exceeds the retention by more than is free, for up to 10 s after each entry. It gives up at half of the reserve.
- A follower leaves the shard instead of taking the last 1/32 of the reserve.
- A log write that gets `ENOSPC` is repeated, and the disk counts as stalled meanwhile. A failed sync is still fatal: Linux may have dropped the pages.
- After a shortage, repairs alternate between the log and a copy. A copy alone needs room for a second file. The log alone would never get past a large insert that was truncated since.

**Wrong guesses.** With 3 s and 1/32 for a target too, one test run in four filled the disk before its first trim, and then had no room for the checkpoint that would have freed it.
The first pause could outlast the repair: the new follower heard nothing from a leader that was holding writes for it, so it never
withdrew the pause. One write in three runs hung for its 20 s timeout; the cause was found by reading. A target now pauses only while it is behind, and polls meanwhile.

**Writes of many shards.** Each leader judged a write by the follower's last report, so concurrent writes could together exceed its disk. Now a write *claims* twice its new pages on each follower
until that has its entry, and is undone with `53100` if the claims exceed the report. A worker sends its sum to the follower, which subtracts it in its reports to other leaders, and sends those at once when space is short.
So a load of many shards that nearly fills equal disks is refused sooner: by calculation, at about a fifth of the free space instead of a third.
Large single statements of different leaders that end within one round trip can still overcommit a follower.

**A start on a full disk** failed, because the log began a new segment. It now continues in the allocated rest of its last one, and then waits for space as a running worker does.

**Cost.** The shards that a completely full worker leads fail over like those of a stalled disk, instead of at its exit.

**Tests.** `tests/cluster/test_small_disks.py` and `StatementLogTest.WriteWaitsForDiskSpace`.
