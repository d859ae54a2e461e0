# Constraints and old snapshots aborted nodes

**Found by:** a model that tested the [limits on multiplied memory](multiplied-memory.md) (1), as an unprivileged role, with
`max_node_memory_bytes` of 256 MiB and `RLIMIT_DATA` 1,500 MiB above a node's initial use; the model that fixed those finds (2); and one that tested these fixes (3).

| how it showed | cause | fix |
|---|---|---|
| (1) 150 tables with 30 foreign keys or `IN` checks each aborted both workers. | A constraint was charged 2 kB, and took about 16 kB. | The coordinator creates each table in an empty database, and asks SQLite for its size. The check is repeated after concurrent changes. |
| (2) 30 unread scans of a shard with a large schema grew a worker by over 500 MiB. | Each long read parses the schema on its own connection. | That is charged to the node, which [has a cost](concurrent-scans-are-refused.md). |
| (1) About 55 snapshots of a rewritten reference table of 20 MB aborted their coordinator, in 2 of 8 runs. | Old versions could grow up to the process's margin, which Raft's buffers then exceeded. | The process counts all catalogs and chunks of rows. Above the limit, old snapshots expire, then old statements are cancelled, and then the remaining holders are terminated. |
| (1) `ROLLBACK` and `SELECT 1` got `53200` after a schema change. | Near the process's limit, no session could take a new catalog, because idle sessions kept theirs. | Idle sessions release them, and the refusal is gone. |
| (2) Updates of scattered rows beside a snapshot. | A worker counted the change, and retained each chunk that it replaced. | It counts those chunks. |
| (3) About 160 `SELECT`s that filtered a reference table by different columns aborted a coordinator, or both workers. | Each set of columns got a hash index that lived as long as the table. | The oldest are evicted. A statement pins those that it uses, and is charged for them once the cache is full. |
| (3) 60 concurrent `SELECT`s with eight different lookups each aborted both workers. | An index was built before any check, and no check followed for the pinned ones. | A build is charged, and first admits what its statement has pinned (`test_concurrent_builds_of_reference_indexes_are_charged`). The charge alone still let a worker grow to 700 MiB under a limit of 64; with both it has about 200. |
| (3) 35 savepoints between scattered reference updates took 600 MiB, and other sessions were terminated for it. | Only the changed rows were charged. | The replaced chunks count toward the transaction's limit. |
| (3) A `DELETE` with a subquery of 134 MB, after smaller ones, aborted the coordinator. | Its requests count as at most half of the node's limit, and only that much was checked against the process. | Six times a large request must fit, before its input is loaded; a check only after that still aborted. |

With a limit of 64 MiB, which admits schemas of 128 MiB, ten kinds of table that were added until `54000` grew a worker by 78 to 125 MiB.
In the tester's case, the coordinator with 120 snapshots now peaks at 541 MiB, and refuses nobody.

**Rejected.** Refusing new snapshots would fail every multi-shard statement because of a few idle sessions. Expiry by age alone would end a single long
report, which retains only one version.

**Cost.** Fewer constraints fit, and a large schema that fitted can no longer grow. Many old snapshots get `72000` on a coordinator. Each new definition
is parsed once more, which was not timed.

**What remains,** by reading. The estimate assumes that shards are spread evenly over all workers. A session that is more than three versions behind is
treated as a holder even if others retain most of the memory. The first SQL thread to notice the excess takes its own sessions' versions, so the oldest session
may be spared; the first tests assumed otherwise, and failed in 4 of 10 runs.

**Tests.** `tests/cluster/test_multiplied_memory.py`. Two of its tests expected `53200` where idle sessions and snapshots retained old metadata; they now
bound the growth. The tester's fourth find is [another bug](unwritten-shards-need-space.md).
