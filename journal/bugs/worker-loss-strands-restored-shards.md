# D72: a worker's death stranded the shards that it had restored

**Found by** a model that tested the operator's tools. `restore_cluster` succeeded with up to 26 shards that had no placement, and `restore_shard` refused the directory.

**Cause.** Only unfinished orders were redirected or awaited. `restore_shard` accepted only the cluster's own backups.

**Fix.** A rebuilt shard is `is_rebuildable` until it has a follower, a write, or the restore ends. The primary redirects such shards too, and the call waits for them.
A rebuilt shard serves at once, so a redirection could lose an acknowledged write. Its leader therefore blocks the first write until Raft has cleared the flag,
and the redirection requires the flag. After the restore, `restore_shard` repeats the cluster's order from the original directory.

**Rejected by reasoning.** Refusing all writes until the restore ends: one missing file would make the cluster read-only. Keeping the flag after the restore:
the backup is no longer pinned then, so a short outage could become a restore from removed files.

**Cost.** During a restore, each shard's first write waits for a heartbeat (up to 450 ms) and a Raft commit.

**Tests.** `test_restore_failures.py`.
