# H41: healthy workers are suspected, and a starved worker flaps

[Deactivation by cost](../deactivation-by-cost.md) replaced the rules below, and also fixed H45, in which 1% of packet loss on all links kept a third of the shards on one placement.
The rest of this file describes 0.5.0.

**Found by** the project's own benchmarks on virtual machines.

**How it showed.**

- With [400 workers](../many-coordinators.md#a-silent-rack-with-the-primary-at-120000-operationss) on 40 machines, five machines were
  suspected of network delay within five minutes, with no injected fault. One was suspected 10 s before a rack was cut off. So 19
  shards had their only active placement in that rack, and were unavailable until it returned.
- A worker [beside 32 busy processes](../failure-detection.md#priority-for-the-coordinators-main-loop) was suspected four times in 7 s, for at most
  330 ms each, and kept getting its placements back. Two further runs ended with degraded shards.

**What is known.** A suspicion removes the worker's placements until they rejoin, and their shards have one copy meanwhile. If that
copy's disk is destroyed then, the writes since the removal are lost. On twelve workers, shards spent
[0 to 0.03%](../failure-detection.md#false-suspicion-with-two-timeouts) of their time like that.

The five machines may really have been slow, since their network was a tunnel on their own busy cores. The starved worker flaps because the detector watches only its main loop, which has
real-time priority and so still gets a core.

**Wrong rules that were found and fixed.**

| rule | how it was found | fix | test |
|---|---|---|---|
| A peer's stall was compared with the observer's stall at that instant, which is often zero on an equally busy node. | Six workers on one overloaded core, in a build that treated them as separate machines. | It is compared with the observer's longest stall of the last 2 to 4 s. Eight runs of each build, side by side, had 51 suspicions before and 23 after. | `ObserverTest.ToleratesAStallLikeItsOwnRecentOneAndNoLaterOne` |
| A machine counted as busy only by its whole run queue. | The same load, [on some of the cores](copy-into-many-shards-fails-over.md). | The observer's own wait for a core counts too. | See there. |
| A suspected leader that receives nothing removed its healthy follower, and became the shard's only placement. The follower defers its takeover for 3 s while a transaction is open, but the primary held the leader's proposal for only 0.7 s. | The slow-worker scenario, once it slowed leaders again: 2 of 300 seeds. | The primary holds a suspect's proposal until the suspicion can be confirmed, unless the accused worker is down or has restarted. | `SuspectedLeaderTest.LeaderThatReceivesNothingDoesNotRemoveItsFollower` |

**The eased scenario.** `detect_slow_worker` had been changed to slow only the shard's follower, and to write five times. It now slows the leader in
half of the seeds, and writes once; 500 seeds pass. With a slow disk on leaders too, 6 of 400 seeds failed: a leader's write waited for a page read or a commit job before
it reached the log, and nothing else shows the disk for 3 s. A worker now syncs its log if fewer such jobs have finished than had started at its previous heartbeat,
and 600 seeds pass. That costs two atomic increments per job, and at most two syncs a second.
The other changes were read and kept. The wait for a confirmation is the documented rule for open transactions, the longer pauses follow the longer
timeouts, and "read outlives its statement" still requires that every read ends.

**Still open.** Neither original observation was reproduced. The first rule above concerns `STALL`, not the network delay of the five machines, and a
worker that gets no core for 100 ms at the start of an overload is still suspected. The starved worker's short suspicions cause no suspension. Watching a thread of
normal priority might remove it for good, but would also remove a worker whose requests are served on time, and its effect on false suspicions needs separate, quiet machines to measure.

**Why those two have no test.** Both are timings of separate, overloaded machines. On one machine, workers with a loopback address take no real-time priority, and
nodes that share an overloaded machine [detect only silence](../../docs/failure-detection.md#limits).

**Flapping on one machine.** One of six workers was paused for 1 s in every 2.4 s, under writes (one run). It was suspended, as designed. That run and the code show two weak rules:

| wrong rule | fix | test |
|---|---|---|
| Only a sixth of the workers could be suspended, so none in a cluster of under six. | One can always be, if the others can hold both copies without giving up a rack. A shard that finds no target ends all suspensions. | `tests/cluster/test_flapping_workers.py` |
| The suspension ended by time alone. After 30 s the still failing worker got four placements back, and lost them all again. | It lasts until 30 s after the worker's last missed heartbeat or lasting suspicion. | `FlapDetectorTest.SuspensionLastsWhileTheWorkerKeepsFailing` |

**Cost.** In a small cluster too, the suspended worker's shards have one copy until they are rebuilt.

**What no rule can fix.** If the second copy or the second rack needs that worker, as with two workers, each write either waits for it or is acknowledged
without it. Suspending it would only keep the shards on one copy for longer, so it still rejoins. And no detector can tell a pause from a failure
before the pause ends.
