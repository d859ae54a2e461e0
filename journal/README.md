# Journal

Each file records one decision: the problem, the attempts and their numbers. The files on single bugs have [their own index](bugs/README.md).

| file | subject |
|---|---|
| [backup.md](backup.md) | Backup and restore |
| [baseline.md](baseline.md) | The baseline |
| [blackbox-checker.md](blackbox-checker.md) | The black-box checker |
| [bulk-load.md](bulk-load.md) | Bulk load: memory and CPU per row |
| [busy-polling.md](busy-polling.md) | Busy polling |
| [checkpoints.md](checkpoints.md) | Checkpoints: late, large and in long runs |
| [client_sessions.md](client_sessions.md) | Client sessions |
| [cold-reads.md](cold-reads.md) | Data larger than memory |
| [cold-request-cost.md](cold-request-cost.md) | The cost of a cold request |
| [cold-shards.md](cold-shards.md) | Requests to cold shards |
| [combined-feature-test.md](combined-feature-test.md) | An independent test of features in combination |
| [conformance_with_postgres.md](conformance_with_postgres.md) | Conformance with PostgreSQL |
| [global-indexes.md](global-indexes.md) | Unique keys and lookups without the distribution column |
| [page-reuse.md](page-reuse.md) | Copies that omit equal pages, and mark lost ones |
| [copy-cost.md](copy-cost.md) | Checksums, buffers, and when a copy is compressed |
| [copysets.md](copysets.md) | Copysets and repair sources |
| [cost-per-shard.md](cost-per-shard.md) | What a shard costs, when there are 64,000 |
| [deactivation-by-cost.md](deactivation-by-cost.md) | Suspecting reversibly, and deactivating by the cost of waiting |
| [detector-on-separate-machines.md](detector-on-separate-machines.md) | The cost-based detector on separate machines |
| [draining-slow-workers.md](draining-slow-workers.md) | Draining a slow machine instead of deactivating it, and full pools under noise |
| [differential-evaluation-suite.md](differential-evaluation-suite.md) | The differential test's evaluation suite |
| [dumps-and-views.md](dumps-and-views.md) | Dumps, views and advisory locks |
| [event_loop.md](event_loop.md) | Event loop: epoll by default, io_uring as a switch |
| [failover-cost.md](failover-cost.md) | The steps of a rack's failover on 400 workers |
| [failing-fast.md](failing-fast.md) | When a statement stops waiting for an unavailable shard |
| [failure-detection.md](failure-detection.md) | Failure detection |
| [false-failovers.md](false-failovers.md) | False failovers on a saturated machine |
| [final-answers.md](final-answers.md) | Making every answer to a write final |
| [five-voters.md](five-voters.md) | Five voters, zones and three placements |
| [fixed-overheads.md](fixed-overheads.md) | What snapshots, heartbeats and load samples cost the parcel mix |
| [flapping-workers.md](flapping-workers.md) | Flapping workers |
| [hot-path.md](hot-path.md) | The hot path, and the stall after a crash |
| [index-builds.md](index-builds.md) | Index builds beside traffic |
| [inverted-indexes.md](inverted-indexes.md) | Inverted indexes and full-text search |
| [isolating-long-work.md](isolating-long-work.md) | Keeping long work away from short statements |
| [batch-inserts.md](batch-inserts.md) | Small inserts into many shards |
| [grouping-sets-and-merge.md](grouping-sets-and-merge.md) | Grouping sets, MERGE, and the CPU time of SQL features |
| [hash-aggregation.md](hash-aggregation.md) | Reports: hash aggregation, `LIKE` and ordered aggregates |
| [joins-and-offsets.md](joins-and-offsets.md) | Joins without an index, and large offsets |
| [key-locks.md](key-locks.md) | Locks on distribution keys, which large writes still take |
| [leader-balance.md](leader-balance.md) | Leaders by measured load |
| [load_generator.md](load_generator.md) | Load generator |
| [lock-queues.md](lock-queues.md) | Lock queues under overload |
| [main-job.md](main-job.md) | Where the time of the main job goes on 400 workers |
| [many-coordinators.md](many-coordinators.md) | 400 workers over direct connections |
| [measurements-0.3.md](measurements-0.3.md) | Measurements of version 0.3 and earlier |
| [measurements-0.4.md](measurements-0.4.md) | Measurements of versions 0.4 and 0.5 |
| [measurements-ef9f7c7.md](measurements-ef9f7c7.md) | Measurements before thread priorities and send pacing |
| [metadata.md](metadata.md) | Metadata, locks and repair scheduling |
| [migrations-and-prepared-transactions.md](migrations-and-prepared-transactions.md) | Migrating a shard that has a prepared transaction |
| [mixed-transactions.md](mixed-transactions.md) | Schema changes and writes in one transaction |
| [multi-shard-writes.md](multi-shard-writes.md) | Multi-shard writes, COPY and commit on the coordinator |
| [names-and-types.md](names-and-types.md) | Schemas, databases, enums, domains and extensions |
| [narrow-snapshots.md](narrow-snapshots.md) | Opening a join's snapshot only on the shards that it reads |
| [noisy-clusters.md](noisy-clusters.md) | Failure detection in a noisy cluster |
| [operator-trial.md](operator-trial.md) | A trial as a new operator |
| [order-of-evaluation.md](order-of-evaluation.md) | Steps against PostgreSQL's order of evaluation |
| [paced-deletion.md](paced-deletion.md) | A removed file no longer stalls log syncs |
| [packets-per-operation.md](packets-per-operation.md) | Packets and wake-ups at 400 workers |
| [page-reads.md](page-reads.md) | Reading pages from the disk |
| [parallel-execution.md](parallel-execution.md) | Executing a worker's statements on several threads |
| [parallel-read-confirmation.md](parallel-read-confirmation.md) | Read proof that the coordinator requests in parallel |
| [query-control.md](query-control.md) | Control of running statements |
| [rack-loss.md](rack-loss.md) | Losing a rack of 190 MB shards |
| [raft.md](raft.md) | Raft that survives old and empty disks |
| [reference-announcements.md](reference-announcements.md) | Announcing reference writes |
| [reference-writes.md](reference-writes.md) | Reference writes |
| [rejoin.md](rejoin.md) | Resumed copies, rejoins and handovers |
| [repair-targets.md](repair-targets.md) | Choosing a repair's target when it starts |
| [repair.md](repair.md) | Repair: a snapshot, the log, and a cutover that does not hold writes |
| [replay.md](replay.md) | Replay that cannot fail |
| [replication.md](replication.md) | Replication: execute first, log after, commit rarely |
| [request-profile.md](request-profile.md) | The request path of 0.7.0: profiles, values in registers, and profile-guided builds |
| [resource-limits.md](resource-limits.md) | Limits on memory and disk space |
| [resource-scheduler.md](resource-scheduler.md) | One scheduler for background work |
| [functions-and-triggers.md](functions-and-triggers.md) | PL/pgSQL on the coordinator, and triggers driven by write sets |
| [isolation-levels.md](isolation-levels.md) | `REPEATABLE READ` writes, and `SERIALIZABLE` |
| [row-layout.md](row-layout.md) | Wide rows |
| [row-locks.md](row-locks.md) | Row locks, derived from a statement's write set |
| [schema-change-cost.md](schema-change-cost.md) | The CPU time of loading a large schema |
| [schema-changes.md](schema-changes.md) | Schema changes |
| [schema-job.md](schema-job.md) | One commit protocol for schema changes and reference writes |
| [send-pacing.md](send-pacing.md) | Fewer packets between nodes |
| [separate-machines.md](separate-machines.md) | Separate machines |
| [session-migration.md](session-migration.md) | Sessions migrate between SQL threads |
| [session-occupancy.md](session-occupancy.md) | Background work follows the share of busy sessions |
| [session-prefetch.md](session-prefetch.md) | Prefetching a session's memory |
| [silent-connections.md](silent-connections.md) | Connections that stay open but carry nothing |
| [simulator-bugs.md](simulator-bugs.md) | What the simulator found |
| [slow-corners.md](slow-corners.md) | Statement shapes outside the parcel mix |
| [export-snapshots.md](export-snapshots.md) | Snapshots that outlast their placements |
| [snapshot-retention.md](snapshot-retention.md) | What a long snapshot retains |
| [snapshot-protocol.md](snapshot-protocol.md) | One snapshot per statement: the protocol and the workers |
| [sole-placement-position.md](sole-placement-position.md) | A sole placement's rollback must be visible |
| [sql_compiler.md](sql_compiler.md) | Compiling PostgreSQL's SQL to steps of SQLite |
| [sqlite-planner.md](sqlite-planner.md) | The faults of SQLite 3.40's planner |
| [stable-index-expressions.md](stable-index-expressions.md) | Index expressions that are the same everywhere |
| [splits.md](splits.md) | Online splits: children as ordinary shards |
| [statement-snapshots.md](statement-snapshots.md) | One snapshot per statement: the coordinator |
| [statistics.md](statistics.md) | Statistics of statements, shards and tables; waits; indexes in `EXPLAIN` |
| [status-page.md](status-page.md) | The status page |
| [storage-engine.md](storage-engine.md) | Storage engine: SQLite over our own page store |
| [subscriptions.md](subscriptions.md) | Subscriptions to PostgreSQL |
| [table-scoped-locks.md](table-scoped-locks.md) | Key and shard locks that stop at their tables |
| [test-time.md](test-time.md) | The time of `make test` |
| [thread-priorities.md](thread-priorities.md) | Real-time priority for the request path |
| [trade-offs.md](trade-offs.md) | Trade-offs that are built both ways |
| [tree-review.md](tree-review.md) | Review of the whole tree |
| [types_on_sqlite.md](types_on_sqlite.md) | PostgreSQL's types on SQLite |
| [unavailable-shards.md](unavailable-shards.md) | Showing an unavailable shard, and getting past a failed replay |
| [version-gate.md](version-gate.md) | The version gate for rolling upgrades |
| [voter-changes.md](voter-changes.md) | Voters that replace themselves, and coordinators that do not vote |
| [wake-coalescing.md](wake-coalescing.md) | Coordinator CPU per operation, and wake-up coalescing |
| [wider-checkers.md](wider-checkers.md) | Why 100,000 seeds missed four serious defects |
| [witnesses.md](witnesses.md) | Members, and a witness for a shard with one placement |
| [worker-cpu.md](worker-cpu.md) | CPU per operation on the workers |
| [test-run-resources.md](test-run-resources.md) | What a test run takes, and leaves behind |
| [small-shard-restore.md](small-shard-restore.md) | Restoring thousands of small shards |
