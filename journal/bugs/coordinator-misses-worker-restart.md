# D57, D59: a coordinator missed a worker's restart

Found by a model that audited the promises.

- **D57.** Workers that were cut off from the primary were started on other hosts from copies of their disks. The old processes still
  answered a coordinator whose metadata lagged within its lease. A write vanished, or a read was stale.
- **D59.** Both disks were rolled back while the only coordinator that had seen the writes was cut off. Nothing showed the loss.

**Cause.** One for both. The primary asked the live coordinators for a worker's highest position *before* it committed the new
incarnation. An answer bound nobody: the coordinator could go on using the old process. And a coordinator without a session was never asked.

| option | outcome |
|---|---|
| Hold a new incarnation's first proposal until every live coordinator has applied it. | Not built. It ends the stale read, but a write between a coordinator's answer and that moment would still vanish unnoticed. |
| Let the answer fence the old process. | Not built. A registration that never commits would leave a running worker fenced. |
| On a late report, stop every shard of the rolled-back worker. | Not built. One old disk is within the promises, and must need no operator. |
| Commit the registration first, with a record of the ended process. Coordinators report through Raft once all their SQL loops have left it. | Chosen. It replaces the primary's query. |

The new process gets no shard until every coordinator with a session has reported. Others report when they return, and have no lease
before that. The record lists the shards that resumed meanwhile, and such a shard stops only if all its disks were rolled back. An absent
coordinator retains one record for each worker, however often that restarts.

**Two mistakes in the first version.**

- One of 300 simulator seeds stopped a healthy shard. A lagging coordinator had reconnected to the *new* process at the old address, and
  filed its positions under the incarnation in its own metadata. The earlier query came too soon to see that. Responses and
  acknowledgments now name their sender's incarnation.
- The report was part of the session's renewal. After a crash of all nodes, the workers then waited 3 s for the old sessions to expire,
  which an upgrade test noticed. It is now a command of its own, which a restarted coordinator may send at once if it has the session's address.

**Cost.** One more Raft round at a worker's restart, and two bytes in each response batch.

**Tests.** The scenarios `supersede_running_workers` and `roll_back_behind_absent_coordinator` have a stale read in 18 of 18 seeds without their
rules, and no violation in 60 with them. `tests/unit/metadata/state_restarts_test.cc` has the lease, the single old disk and the accepted loss.
