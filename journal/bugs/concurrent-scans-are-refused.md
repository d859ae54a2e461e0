# Concurrent scans get `53200`

Found by two models that tested the [charges for shard schemas](remaining-memory-aborts.md), and by the one that fixed their finds.

**Schemas.** Each long read parses its shard's whole schema, and the node is charged for that. With default settings, 4 GiB and 200 co-located tables, seven of eight concurrent scans of all shards
failed, where four fit. With 2 GiB and 100 tables, a burst of 32 all failed.

Failed attempt: replacing the charge with a check of the whole process. The eight scans passed, but those bursts aborted workers in three of three runs, as they had without any limit.
The tester suspects that the check reserves nothing, and credits address space that only the allocator can reuse. An abort is worse than a refusal, so the charge is back.
Not tried: making reads wait for memory. Statements that each hold a part of it would need an order.

**Stacks.** The threads of long jobs never end, and each has a stack of 8 MiB that counts toward `RLIMIT_DATA` and `RLIMIT_AS`. After 60 concurrent reads, a worker with 700 MiB of room under
`RLIMIT_DATA` had about 70 threads, and in three of six runs refused the next large statement, with under 200 MiB resident. In an earlier run that lasted for all 60 s that we waited.
A cgroup's limit counts only resident memory.

**Fix.** A read parses only the tables that its SQL names, and no trigger (`partial_schema.h`). One that replays entries needs all of them for that, and then parses its own again.
Idle threads end after 2 s, except one of each pool, and no further one starts inside the process's margin.

**Cost.** SQLite has no interface for that, so the linker wraps `sqlite3_exec`. A transaction's view, a `SKIP LOCKED` read and a write that is compared with its snapshot still keep the whole schema.

**Tests.** `test_the_schemas_of_reads_are_refused_only_near_the_resource_limit`, `test_reads_that_replay_writes_keep_only_the_schema_of_their_tables` and `test_idle_threads_release_their_stacks`.
