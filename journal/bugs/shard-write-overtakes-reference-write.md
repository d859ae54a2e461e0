# A shard write overtook an acknowledged reference write

**Found by** a reviewer, a model, who checked why the simulator's counter session had been changed.

**How it showed.** `INSERT INTO depots` was acknowledged. Another connection then inserted an item of that depot, without a foreign key. A statement that ran beside both saw the item without its depot:
as a join on one shard, in a statement's snapshot, at `REPEATABLE READ` and at `SERIALIZABLE`. `DELETE FROM items WHERE id = 1 AND depot_id NOT IN (SELECT id FROM depots)` deleted the item.
It needs a coordinator and a worker that lag behind the primary. No release has this bug.

**Cause.** A shard write follows the reference writes that its coordinator has applied: its timestamp and `sender_reference_version` say so. To save a round trip, an
[announced](../reference-announcements.md) write was acknowledged before the other coordinators had applied it. The announcement delays only the statements that use the reference table, and this insert does not.

**First fix.** The write waited for all coordinators again before it was acknowledged. That cost one round trip to the slowest coordinator for each reference write, or the lease of one that falls silent after the announcement.
`bench/scale/reference_writes.py --coordinators 9 --workers 4`, mean ms of three alternating runs at load averages of 15 to 91. The other statements' times did not change.

| the reference write | before | after |
|---|---|---|
| at a round trip of 2 ms | 24 / 26 / 25 | 28 / 28 / 27 |
| with one coordinator 30 ms further away | 81 / 84 / 83 | 143 / 143 / 144 |

A client could still read the row during that wait, and then write a shard through a coordinator that lagged. So the wait is gone again, and readers keep the order.

**Invariant.** A statement that sees a shard write also sees each reference write that had committed before that write, or its `PREPARE` or `COMMIT`, was sent.
The sender has a lease, so it has applied that reference write or its announcement.

| the write's sender | a join without a snapshot | a snapshot |
|---|---|---|
| had applied the reference write | waits for that version on the worker | has a later metadata index, or excludes the write by its timestamp |
| had an announcement that the reader lacks | is refused by the leader, and takes a snapshot | excludes the write by its timestamp |
| had an announcement that is open for the reader too | is not sent, if the announcement concerns it | first excludes later writes on the leaders, and then passes a barrier. If the announced write has committed by then, it takes a later timestamp. |

A leader that misses the exclusion refuses that snapshot. A snapshot that has been overtaken keeps its loop from confirming new announcements, so it ends after those that are open.

| design that was not built | obstacle |
|---|---|
| Whoever has seen the row waits for all coordinators, as before. | That is the [stall beside a silent coordinator](reference-write-stalls-all-traffic.md), for readers of the changed columns. |
| Every shard write waits for any announcement. | All writers wait for a third of the time on 400 workers. |
| A leader refuses only a join that carries an earlier announcement, which then passes a barrier and returns. | It is wrong: the reference write can commit, and the shard write arrive, between that barrier and the join. |
| A join passes its barrier after it has read. | That is too late for a write that commits by itself. |

The same mistake was in transactions: only a `WRITE` told the leader its sender's reference version, so a join could see a `COMMIT` without an earlier reference write.

**Cost.** While a write is announced, a join of its columns takes a snapshot and a second barrier, and so does a `REPEATABLE READ` snapshot. A join whose coordinator lags behind a writer's is repeated with a snapshot.
The same benchmark, at load averages of 186 to 224. Nothing was measured on separate machines.

| mean ms | with the second wait | now |
|---|---|---|
| the reference write, at a round trip of 2 ms | 49 / 43 / 39 | 44 / 45 / 28 |
| the same, with one coordinator 30 ms further away | 161 / 150 / 154 | 91 / 98 / 94 |
| a join of the changed column, beside that coordinator | 13 / 9 / 11 | 15 / 19 / 15 |
| the same, beside a silent one | 11 / 6 / 9 | 10 / 14 / 8 |
| a join of another column, beside a silent one | 8 / 4 / 6 | 5 / 7 / 4 |

**Tests.** `DelayedWriteTest` and `OverlappingReferenceWritesDoNotStarveASnapshot` in `simulator_test`. The scenario `overtake_announced_write` catches the removal of each of six rules.
The new barrier also hid the removal of two older rules, so `hide_reference_write` has gained an earlier snapshot and an expired session.

## Two regressions of this fix

**A handover aborted a transaction whose first write was a join.** A tester, a model, got `40001` 40 and 33 times in 20 s of drains beside a reference writer. The write was to be sent to the new leader, an announcement
had opened meanwhile, and the first attempt counted as possibly applied. But an unprepared first write cannot commit: it ends with its leader or connection, the next write undoes it, or its shard gets an `ABORT`.
So the step now runs again with a snapshot, like a join that was never sent. The cost: a join without a snapshot no longer prepares its shard, which can add a round trip to the commit that follows at once.
Test: `AnAnnouncementDoesNotAbortAFirstWriteThatMeetsAFailover`.

**A client saw the internal `KS021`.** A reviewer, a model, found it by reading. The empty write that opens a transaction on shards before a side effect inherited `is_direct_join` from the statement's first step,
so an announcement refused it twice. It reads nothing, and no longer has the flag. By reading, no other caller can return that code: a unique lookup has no reference table, and a key search has a snapshot or is a prediction.
Test: `AnAnnouncementDoesNotFailAJoinThatPrecedesASideEffect`.

**A suspicion that we rejected by reading.** A new leader starts without its predecessor's highest announcement, and a retried write keeps its first metadata index. But a sender that can address that leader has applied the failover,
which follows every reference write that preceded a write of the old leader, and a retry does carry the sender's current reference version.
