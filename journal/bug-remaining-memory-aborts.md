# Constraints and old snapshots still abort nodes (open)

**Found by:** a model that tested the [limits on multiplied memory](bug-multiplied-memory.md), as an unprivileged role, with
`max_node_memory_bytes` of 256 MiB and `RLIMIT_DATA` 1,500 MiB above a node's initial use.

| trigger | effect | cause, by reading |
|---|---|---|
| 150 tables with 30 foreign keys or `IN` checks each, then one `INSERT` | Both workers abort, in 4 of 4 runs. | `schema_size.cc` charges 2 kB for a constraint that takes about 16 kB. |
| About 55 open snapshots, while another coordinator rewrites a reference table of 20 MB | Their coordinator aborts, in 2 of 8 runs. | Perhaps Raft's buffers exceed the margin below the process's limit. |
| A schema change near the process's limit | `ROLLBACK` and `SELECT 1` get `53200` until memory is freed. | `AdmitNewCatalog` exempts no statement. |
| A refused first write to a large schema, on a disk of 150 MiB | `SELECT` and `DELETE` get `53100`. | Perhaps the check of a shard's first write. |

The last two probably came with the fixes, which replaced aborts and faulty placements with these errors.

**Status.** No fix has been tried. `test_admitted_checks_stay_near_the_limit_on_shard_schemas` is expected to fail. The other three have no test yet.
