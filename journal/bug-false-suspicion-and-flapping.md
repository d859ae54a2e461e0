# H41: healthy workers are suspected, and a starved worker flaps (open)

**Found by** the project's own benchmarks on virtual machines.

**How it showed.**

- With [400 workers](many-coordinators.md#a-silent-rack-with-the-primary-at-120000-operationss) on 40 machines, five machines were
  suspected of network delay within five minutes, with no injected fault. One was suspected 10 s before a rack was cut off. So 19
  shards had their only active placement in that rack, and were unavailable until it returned.
- A worker [beside 32 busy processes](failure-detection.md#priority-for-the-coordinators-main-loop) was suspected four times in 7 s, for at most
  330 ms each, and kept getting its placements back. Two further runs ended with degraded shards.

**What is known.** A suspicion removes the worker's placements until they rejoin, and their shards have one copy meanwhile. If that
copy's disk is destroyed then, the writes since the removal are lost. On twelve workers, shards spent
[0 to 0.03%](failure-detection.md#false-suspicion-with-two-timeouts) of their time like that.

The five machines may really have been slow, since their network was a tunnel on their own busy cores. Nobody has established
whether a rule of the detector was wrong. The starved worker flaps because the detector watches only its main loop, which has
real-time priority and so still gets a core.

**Status.** No fix has been attempted in 0.5.0. Watching a thread of normal priority too might end the flapping.

**Why it has no test.** Both cases are timings of separate, overloaded machines, and neither has been reproduced on one machine. There,
workers with a loopback address take no real-time priority, and nodes that share an overloaded machine
[detect only silence](../docs/failure-detection.md#limits).
