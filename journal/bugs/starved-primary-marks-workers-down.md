# A starved primary marks running workers down (open)

**Found by** a model, in one of ten [runs on 400 workers](../main-job.md#after-the-fixes-of-elections-slow-disks-and-locks), on 46c570f0. It has not been reproduced.

**How it showed.** A rack and the primary were cut off at 72,000 operations/s, which was 96% of that run's saturation. The successor's host was among the busiest: the most withheld from a coordinator was 57% of its CPU time.
From 5 s after the cut, the new primary kept marking running workers down, mostly with `it sends no heartbeat`, and up again. It abandoned their repairs, and 186 reads got `55000`, the first of them `shard 50761 is unavailable: worker-178 is down`.
After 10 s of its term it decided to hand its role over, and the next primary was elected 5 s later. The disruption was 21.5 s, and the restore took 22 s. No write was lost, and no answer was wrong.

**Cause.** Not established. That worker was repairing that shard, and logged timeouts of its connections to the primary and of its repairs' targets. Presumably the heartbeats waited in the primary's starved machine,
and a shard whose only active placement is on a worker that seems down fails fast. 67fa20fd did not show it in two runs with that successor, and 46c570f0 did not in two other runs that cut the same primary off, so it may or may not be new.

**Attempts.** None. It has no test. The [benchmark's command](../../docs/performance.md#400-workers) showed it, when the only fast voter was the primary.
