# Statements got `55000` just after an election, for workers that had long restarted

**Found by** the simulator, in seed 16,013,750 at 51f82721.

**How it showed.** All four workers were marked down, and restarted while there was no primary. 5 s later one was elected. After 47 ms two workers had registered, and reads of the others' shards failed with `worker-2 is down`.

**Cause.** `OutageTracker` times an outage from the worker's failure. It restarted the times of silent workers after a time without a lease, but not those of workers that the metadata shows as down, although no worker can register without a primary.
Statements wait while most workers are down, so they failed as soon as half had registered.

**Fix.** Both kinds of time restart when the lease returns.

**Cost.** After a time without a lease, statements on a shard that really is unavailable wait 1 to 5 s again. An election within the lease restarts nothing, so a worker that restarts during it still counts as down until it registers.

**Test.** `OutageTest.TheOutageOfDownWorkersRestartsWithTheLease`.
