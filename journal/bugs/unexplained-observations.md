# H43: unexplained observations (open)

**Found by** the project's own tests and benchmarks of 0.4.0. None is known to have lost a write or given a wrong answer.

| what was seen | what is known |
|---|---|
| [Six process tests](../failure-detection.md#open-at-c918d56) failed at a load average near 900: five lost a session, and one a connection. | Three separate clusters stalled at about the same second, which suggests their shared disk. That is unconfirmed. |
| A returning placement was copied, where a rejoin from the log was expected. | An audit of 0.4.0 listed it, and the journal has no record of the run. A copy gives a correct placement, but leaves the shard on one for longer. |
| In [three rack losses](../resource-scheduler.md), 112 or 113 shards lost a placement instead of 81. | Hardly more bytes were copied, so a live worker was probably [suspected](false-suspicion-and-flapping.md) and rejoined. The logs were not examined. |
| With [400 workers](../many-coordinators.md#a-silent-rack-with-the-primary-at-120000-operationss), one shard was still degraded 45 s after a rack loss. | The run ended then, so it is unknown whether that repair was slow or stuck. |

**Status.** We tried to reproduce only the second: 20 kills and restarts of a leader or follower, under four writers, all rejoined from the log. By design, a source copies if the
target was faulty or damaged, if its log no longer reaches back, or if a replay would cost more. The missing digest of a migrated transaction is [fixed](migrated-commit-not-compared.md).

For the fourth, a model read the planner and the scheduler for a lost wake-up, and found none: a refused request replans its shard, and parked shards are retried every 5 s.
A source waits 30 s for a target that does not answer, which would fit, but that is a guess.

**Why they have no test.** None of the four observations has been reproduced, and their causes are unknown.

## While testing 0.5.0

Models saw these, and did not find their causes:

- After a lost `TRUNCATE` and an unrelated `ADD COLUMN`, a read without the new column sometimes got `no such table`.
- One of four catch-ups of a voter at 1 Mbit/s had not ended after 60 s, with no election.
- One run of 262 process tests stalled for 14 minutes beside an idle cluster, at a load average of 130.

An `ALTER ... TYPE` of a reference table that lacked its `23503` was reproduced and [fixed](constraints-checked-late-in-migrations.md).

One run of contended 100-row inserts got a duplicate key on random 63-bit ids from pgbench. We repeated it on 0.5.0 with ids computed from the client's number and a counter: 32 and then 8 clients,
2,000 distribution keys, 24 shards. All 6,398 statements succeeded, and the table had exactly 639,800 distinct ids. Two pgbench runs with one seed give that error at once, which remains the likely cause; the original run's seed is unknown.

## While testing 0.6.0

All were seen on a starved machine, and none was reproduced:

| what was seen | what we ran |
|---|---|
| `simulator run --seeds 48 --scenario interrupt_splits` timed out. | Those seeds end after 134 s of CPU time in all, and the slowest after 12 s. The next 150 had no violation. |
| Two runs of `SERIALIZABLE` transactions under faults timed out. | Nine clients at all three levels through kills, pauses, shutdowns and splits, for 4 minutes and then for 10 with all nodes on one core. In the second run each client committed again within 3.5 s of the end of each of 218 faults or splits. In neither did a statement take 8 s. |
| Two runs of the transaction benchmarks printed nothing for 120 s. | The third had taken 83 s. Three later runs of Kintsugi did not stall. Those of the peer did, for exactly 120 s, because [PgBouncer was missing](../row-locks.md#the-cost-of-transactions). |
| A build of a global index failed twice, once with `XX000` and an index left behind. | Builds through pauses for 4 minutes, and beside writes, pauses and kills for 10 minutes on one core, gave no such error and left no index. [A drop that timed out](../global-indexes.md#building) had left one, and is fixed. The `XX000` is unexplained. |
