# Memory that sessions and shards multiply aborted nodes

**Found by:** models that tested the limits independently (1), and the model that fixed those finds and looked for more (2). All ran as an unprivileged
role, with 1,500 MiB of `RLIMIT_DATA` above a node's start and a `max_node_memory_bytes` of 256 MiB.

| how it showed | cause | fix |
|---|---|---|
| (1) Checks with a constant of 900 kB on 128 shards aborted workers. | Each shard logs, stores and parses the schema. | A schema change estimates a worker's copies, and gets `54000`. |
| (1) Their validation on 512 shards aborted the coordinator. | `VisitShards` bounded only the number of requests. | Requests in flight are charged, and become fewer. |
| (1) 13 unfinished messages of 60 MiB. | Receive buffers were uncharged. | A message is charged by its header, and skipped after `53200`. |
| (1) 80 schema transactions on a catalog of 9 MB. | The current catalog was exempt, so that a large one can shrink. | It counts toward the node's limit, as at most half of it. |
| (1) 240 MB of reference rows; (2) 50 open writes of 20 MB. | By reading, the workspace, the Raft log and two images make eight copies. 60 MB of rows took 412 MiB. | Rows are limited to a quarter of the limit, and open writes are charged. |
| (2) Many different updates of a table with a large check aborted a worker. | A cached statement holds its triggers, and only its text counted. | The cache measures statements, and all caches share a budget. |
| (2) Adding and dropping that check aborted workers. | Workers never compacted their schema history. | They do, and forget dropped groups. |
| (2) Rows of 3 MB from 256 shards aborted workers. | All shards answered at once, into a buffer that doubles. | The fan-out follows the responses' size, and a worker queues what does not fit. |
| (2) Idle sessions with one catalog each; (1) snapshots with one version of a reference table each. | Shared versions have no single owner to charge. | Near the limit of its process, a node refuses to grow. A worker ends such snapshots with `72000`. |

Unread results, the plan cache and a failed start of a thread were fixed by reading.

**Wrong guesses.**

- The first check of the process took all of jemalloc's free address space for usable. A coordinator still aborted with a margin of 64 MiB; we suspect fragmentation. Half of it
  counts now, and the margin is larger.
- The first limit on the schema history counted dropped tables. A tester showed that 731 `TRUNCATE`s of 20 tables then blocked `CREATE TABLE` for good. Dropped tables and indexes
  now leave the history, as triggers did. The simulator and the migration tests also passed with a window of 2 versions instead of 16.
- The first estimate of a shard's schema had 64 bytes for a column. A tester measured 1.4 kB, and aborted both workers with 250 tables of 40 `NOT NULL` columns on 32 shards.
- Checking the process only where metadata is written missed the other coordinators, whose readers retain it.

**Cost.** Metadata that fitted before can now be refused: see `docs/limits.md`. Each MiB that a statement reserves takes three system calls, and each schema change reads the whole
history. Neither was timed.

**What remains,** by reading. The short steps that drop objects stay in the history. The coordinator assumes that workers have its own limit. Old versions of the metadata are bounded only
by the process check, so one role can keep a coordinator refusing others until a superuser ends its sessions.

**Tests.** `tests/cluster/test_multiplied_memory.py`, and `schema_history_test.cc`.

**A regression.** With requests charged, an `INSERT ... SELECT` of 9 to 16 MB into one shard got `53200` under a node limit of 64 MiB, which
the scripts of C12 and C14 showed. An input is now split above a sixteenth of that limit: `test_a_large_insert_into_one_shard_fits_a_small_node_limit`.
