# A shard write overtook an acknowledged reference write

**Found by** a reviewer, a model, who checked why the simulator's counter session had been changed.

**How it showed.** `INSERT INTO depots` was acknowledged. Another connection then inserted an item of that depot, without a foreign key. A statement that ran beside both saw the item without its depot:
as a join on one shard, in a statement's snapshot, at `REPEATABLE READ` and at `SERIALIZABLE`. `DELETE FROM items WHERE id = 1 AND depot_id NOT IN (SELECT id FROM depots)` deleted the item.
It needs a coordinator and a worker that lag behind the primary. No release has this bug.

**Cause.** A shard write follows the reference writes that its coordinator has applied: its timestamp and `sender_reference_version` say so. To save a round trip, an
[announced](../reference-announcements.md) write was acknowledged before the other coordinators had applied it. The announcement delays only the statements that use the reference table, and this insert does not.

**Fix.** The write waits for all coordinators again before it is acknowledged. It holds no lock meanwhile, and no other statement waits.

**Cost.** One round trip to the slowest coordinator for each reference write, or the lease of one that falls silent after the announcement.
`bench/scale/reference_writes.py --coordinators 9 --workers 4`, mean ms of three alternating runs at load averages of 15 to 91. The other statements' times did not change.

| the reference write | before | after |
|---|---|---|
| at a round trip of 2 ms | 24 / 26 / 25 | 28 / 28 / 27 |
| with one coordinator 30 ms further away | 81 / 84 / 83 | 143 / 143 / 144 |

**Still open.** A client can read a reference row whose writer is still in that wait. If it then writes a shard through another coordinator, which lags, the same anomaly is possible. Two writes of different shards through
different connections are not ordered either, but up to e8f966f this case was. These designs would close it, and none was built:

| design | obstacle |
|---|---|
| Whoever has seen the row waits for all coordinators, as before. | That is the [stall beside a silent coordinator](reference-write-stalls-all-traffic.md), for readers of the changed columns. |
| Every shard write waits for any announcement. | All writers wait for a third of the time on 400 workers. |
| A write carries its coordinator's last announcement, and a leader refuses a later join that carries an earlier one. A snapshot beside an announcement excludes later writes, and then passes a barrier. | It needs a new request field, and two more round trips for those snapshots. It would replace the second wait too. |

We kept the announcements, because the old bug was worse: each loss of a coordinator stopped all traffic for 3 s. This one needs a lagging coordinator and worker, two connections and no foreign key. The third design is the next to try.

**Tests.** `DelayedWriteTest.PrecedesALaterShardWrite...` in `simulator_test`. `AReadOfItPrecedesALaterShardWrite` is the expected failure of the open case.
