# D77: a sole coordinator's fast clock expired live rows, and a delete could follow `pause_expiry()`

**Found by** models that read the manual and the code. With the only coordinator's clock an hour ahead, a new row was deleted. With a coordinator's link to a worker stalled,
8 rows disappeared after `pause_expiry()` had returned and a query had counted them.

**Causes.** Expiry needed two coordinators' clocks, unless there was only one. The pause kept new deletes from starting, but did not wait for those already sent.

**Fixes.** Heartbeats carry the workers' clocks, and a sole coordinator's cutoff is at most their lower median (`WorkerClocks`). The shard's own leader was rejected as the second
clock, because it may share the coordinator's machine. Each delete holds a pseudo table, and the pause locks that exclusively, which also fences abandoned writes.

**Cost.** With one coordinator, rows expire up to about a second later, and later still if half of the workers' clocks are behind. The pause waits for a silent coordinator's session to end.

**Tests.** `test_expiry_safety.py`.
