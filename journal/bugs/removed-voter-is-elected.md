# A removed voter is elected, and committed metadata is lost (open)

**Found by** a new seed of the simulator at c6e982c8, one of 8,000: `simulator replay 5007114`. Three others showed [another bug](intact-shard-is-reported-damaged.md).

| s | event |
|---|---|
| 17.87 | coordinator-3 loses power, and restarts at 18.56. |
| 19.08 | The voters change to coordinator-2, worker-1 and worker-2. At that moment coordinator-2's log is damaged. |
| 19.13 | worker-1, now the primary, loses its disk. |
| 20.70 | coordinator-3 is elected in term 3, and coordinator-2 follows it. worker-2 has committed entries that it lacks. |
| 20.70 | worker-2 is told to truncate them, and aborts on `index > commit_index_` in `raft_replication.cc`. |

Two of the three new voters lost their logs, so the cluster should have waited for worker-2's log, or for a declared loss. It seems that coordinator-3 recovered and was elected under the
earlier set of voters, which does not include worker-2. That is read from the log above, and not confirmed. The run ends at the abort, so it does not show which changes are lost for
good, or whether worker-2 aborts again after a restart.

No fix was attempted. The seed is the only reproduction: there is no test that is expected to fail.
