# A copy whose rename was not durable replaced a placement's log

**Found by** the simulator, with seed 4002169 at efadb67.

**How it showed.** After an I/O error and a power loss, a repair target was faulty: `the file ends at LSN 0, but the log starts at 157`.

**Cause.** The installation of a copy failed at the sync of the directory, after its rename. The revert then opened the new file and reset the log to it,
and the power loss undid the rename.

**Fix.** After any failed change of its files, a shard opens only once the directory has been synced. A worker's start syncs it too.

**Cost.** One sync after a failure.

**Test.** `ShardCrashTest.FileThatOpensAfterAFailedInstallIsDurable`.
