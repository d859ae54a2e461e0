# One job for schema changes and reference writes

**Problem.** `SchemaTransaction::Implementation` had 68 methods in five files. Plain schema changes, migrations that write shards, reference writes and cascades each had a commit loop, with
its own handling of version conflicts, lost locks and unknown outcomes. Two of them decided on shards, with two kinds of record and two recoveries. Global indexes would have added a third.

| option | result |
|---|---|
| A job that any coordinator can resume, with its statements and progress in the catalog | An index build would survive its coordinator, but its client would be gone and could learn no outcome. PostgreSQL rolls back too. Not built. |
| A durable phase for each kind of work | Recovery does the same in all phases before the decision, and each would cost a Raft entry. Not built. |
| Two durable phases, and a pure `Step()` over the phase and the runner's progress | Chosen. [The overview](../src/coordinator/schema/README.md) has the protocol. |

**The record.** A cascade wrote a row on each of its shards. Its recovery first raised the job's attempt to fence the driver, and then locked and searched every shard of the groups.
It now has a migration's record: one row on one shard, written before the announcement. The fence became needless, since recovery rolls an unannounced job back without asking a shard.

At first the record stayed the cascade's first write, and the simulator no longer caught the removal of `cascade_stops_after_takeover` in 100 seeds. That rule kept a driver from writing after recovery had dropped the
record's table, when its shard could not repeat the earlier writes. The record is now the last write, so the rule is gone; its scenario still runs.

That changed three behaviours. Recovery of a cascade needs only the shards that it wrote. A migration's driver resolves an unknown outcome itself, as a cascade's did. And a cascade whose
announcement is in lost metadata is rolled back in the metadata, as a migration is.

**Old data.** Stored commands are replayed unchanged. `catalog::GetPhase` and `GetDecisionRecord` derive both from the fields of 0.3 to 0.5.

**Not done.** The edits are still replayed by name if the catalog has changed since their statement, and fail with `40001` if their effect differs. Merging them by id instead needs either
a second implementation of every dependency check, or PostgreSQL's locks at each statement, which would make concurrent migrations of one table wait where they now merge.
