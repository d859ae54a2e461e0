# Online splits

A table kept its first shard count for ever. The goals were a write wait of at most 50 ms at p99 of the cutovers, no failed statement outside
a transaction, no loss of redundancy, and growth to 256,000 shards. [The protocol](../docs/splits.md) is in the manual.

## How the children get their rows

Only the last option was built. The others were rejected by reasoning, and have no numbers.

| option | why not |
|---|---|
| Each placement copies its file at one log position, and deletes the other half. | Without reflinks the copy and the deletion take minutes for 40 GB, and both would be inside the cutover. Done earlier, they need the catch-up below on every placement. The children's files would also begin without a log, so backups, witnesses and restarts would each need a new case. |
| The children keep all rows, and queries filter by hash until a background deletion ends. | Every generated statement, trigger and unique index would need the filter. |
| Private child files on the leader, and then a repair for each follower. | A second kind of half-built placement, with its own recovery. |
| Replay the parent's log on each child. | A logged statement may read or write rows of both halves, so its digest would differ. |
| Copy the rows of each changed distribution key again. | It never ends for one large, busy tenant, which is what `isolate_tenant_to_new_shard` is for. |
| **Ordinary shards outside the map, filled through their own logs.** | Chosen. Replication, digests, checkpoints and the archive needed no change. The cost: the rows cross the network to the followers, and indexes are built by inserts. |

The changes are captured by replaying the parent's log on a private connection over the copied snapshot. Capturing them on the leader's own
connection would save that replay, but would have to follow evicted transactions, savepoints and reverts. The log has only what took effect.

The children have the parent's members and leader. So an import is a function call, and every failure raises an epoch, which abandons the split.
No import needs a request id, and no step needs recovery. The price is that a failover or a schema change restarts a long copy.
Holding the tables' schema locks instead would block migrations and deletions of reference keys for hours.

## Traps found while reading the code

- **The parent must stop reads too.** In a swap of roles, the follower's confirmation fences the old leader. Here the members stay the same, so nothing else does.
- **A child cannot serve an earlier snapshot.** Its imports are stamped later than the writes that they hold, so it would leave out old rows. Such a
  read uses the map of its snapshot. A snapshot that is opened between the stop and the completion fits neither map, and so waits.
- **A transaction that was aborted on the parent** could have read a child without its own writes. It now gets `40001`.
- **A fault replaces a child's `Leader` within one epoch,** which drops a pending import. The splitter compares counts of imports.
- **Lost metadata** could have revived a retired parent without the later writes. Its workers now keep a mark, and report the copy as deleted.
- **`FanOut` searches its targets by shard id,** so they are listed by id and not by hash.

Two more appeared when other features met this one:

- **A serializable commit validates its reads with a `PREPARE`** on a shard that it has not written. A retired parent would have accepted that, without its children's writes. It refuses.
- **SQLite's change count includes the postings of inverted indexes,** so comparing it with an import's size would have failed every split of such a table. The count now comes from the write set.

A statement that had called `pg_try_advisory_lock` or a similar function got `40001` at a cutover, because a refusal restarted the whole statement, which it cannot do. Now the refused step alone is
undone, to a savepoint at its start, and routed again. That is impossible only for a step that scans an earlier snapshot, and such a statement locks its keys before its snapshot unless its transaction already has locks.

## Evidence

Before those features were merged, `simulator run --seeds 24 --scenario NAME` found no violation in `interrupt_splits`, `hide_split` or `lose_answers_before_split`.
Each rule was then removed for 30 seeds:

| rule | seeds with a violation |
|---|---|
| `split_stops_reads` | 30 |
| `retired_shard_keeps_results` | 27 |
| `split_awaits_children` | 22 |
| `children_inherit_row_ids` | 16 |
| `retired_shard_refuses` | 14 |
| `split_awaits_prepared`, `snapshot_keeps_shard_map` | 8 each |
| `schema_change_abandons_split` | 1, and as an internal error instead of a wrong row |

The differential suite `splits` splits shards between generated statements, and fails without `children_inherit_row_ids`. The black-box checker's `run_split_round` splits random shards under faults,
and fails without `retired_shard_refuses` or `split_awaits_prepared`. Both fail without `global_index_entries_removed`. Each of those ran once, with a local patch that disables the rule in the server.
The round first required each group's split to complete, and took 18 to 172 s: the checker changes that group's schema several times a second, and holds a row of one shard for 2 s at a time.

Growth from 64,000 to 256,000 shards took 112 s in one run, with 500 rows, no load, 8 workers and 3 coordinators at a load average near 50. Each worker then had 400 MB, and a scan took 2.2 s.
Each completion copies the group's map, which was 90% of a coordinator's profile. Reserving the vectors first removed one of two copies, but the first 50 s had the same rate, so the limit is elsewhere or in the noise.

## The cutover's wait

The first run was on 32 cores with a load average of 160:
`bench/scale/splits.py --runs 1 --rate 2000 --parcels 50000 --shards 100 --final-shards 200 --seconds 10 --workers 3`. No request failed or was wrong, but 107 cutovers
took 211 ms at the median and 803 ms at p99, and the median request took 7 s.

At 539bb0d6, `splits.py --runs 1 --seconds 14` (128 to 256 shards at 10,000 operations/s on 48 connections) ran three times on a 32-core AMD EPYC that ran nothing else. No request failed or was wrong.

| | three runs |
|---|---|
| cutover, median (ms) | 11.1, 7.6, 7.2 |
| cutover, p99 (ms); the goal is 50 | 38.6, 37.2, 40.1 |
| all splits (s) | 7.3, 5.0, 4.1 |
| p99 of all writes (ms) | 446, 133, 138 |
| disruption (seconds of traffic) | 5.0, 0.38, 0.28 |

The cutovers meet the goal, but the copies delay all traffic by more. In the first run, the machine's CPUs also waited for their host's.
