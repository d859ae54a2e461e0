# An independent test of features in combination

The tester is a model that wrote none of the product. It listed the promises of the brief and the manual, read the code behind the newest ones, and used
only SQL, PostgreSQL's tools and the nodes' files. Everything ran on one overloaded machine, so this file has no timings. Its scripts are not in the repository.

## The workload

Three coordinators and six workers run in six racks and three zones, with five voters and 2 to 4 MiB of cache. About 35 clients append operation ids to lists.
Each list's row is wide, has two GIN and two global indexes whose keys derive from its last id, and has triggers that copy that id to another co-location group.
The appends use every isolation level, row and table locks, savepoints, `EXCEPTION` blocks, `MERGE`, upserts on a global key and timeouts.
A queue, a materialized view, a subscription to PostgreSQL, dumps, backups, splits, schema changes and changes of `placement_count` run beside them.

The final lists give each key's order of writes. Every read, dump and restore must then be a current prefix, and the graph of all dependencies must have no cycle.
The checker reported each of nine errors that were planted in a record.

A round has one scripted fault, and then three of `tests/cluster/fault_injector.py` at a time. The scripted ones are a sole placement's lost disk, flipped bits,
a zone that is cut off, and two voters' lost disks. The workload grew during the test, so the first runs lack some of this.

| commit | faults | operations | random faults | result |
|---|---|---|---|---|
| 7c73d02e | all, two runs | 46,659 | 218 | Find 3. The subscriber had not caught up 60 s after either run: see below. |
| 97b3fa1f | graceful restarts, moves and drains beside exports | 23,780 | 141 | No violation. That build refused `MERGE` and `transaction_timeout`. |
| b5c30d68 | all, two runs | 45,083 | 233 | Find 3. |
| 6b08ac84 | 16 scripted ones | 22,090 | 0 | No violation. |
| 6b08ac84 beside 0.6.0 | each restart with either release | 19,914 | 101 | No violation. |
| d838de8b | all, with a new backup every 20 s | 20,979 | 96 | No violation. |
| cab73c05 | kills, pauses, partitions, moves and drains, with 51 calls of `set_placement_count` | 31,646 | 141 | No violation. |
| b875c0a9 | all | 38,431 | 132 | No violation. |

No run lost an acknowledged write or returned a wrong row. One more, on da2a0392, was stopped unchecked to free the machine.

In the first two runs the source passed a unique value from one row to another in every transaction, and its updates omitted a wide column. The subscriber applies such
updates one at a time, and failovers kept aborting its growing batch. Its rows were always a consistent prefix. Later runs halve the source's rate, reuse a value in one transaction of 20,
and wait 180 s. That is a weaker test of catching up, and the cause was inferred from the logs: a narrow table with reused values caught up 2,000 transactions in under a second.

### A review of the lighter workload

The reviewer is a model that wrote neither the product nor this test. It read the scripts, `docs/subscriptions.md` and `src/subscription/worker.cc`, and did not repeat the runs.

The change hides no broken promise. The manual promises whole transactions, in order and once each, and gives no bound for the lag. The checks of those promises are as strict as before,
and the final rows must still be equal. But the replacement is not as strict as the original, and no run has shown that the first workload ever catches up.

It does hide a limit. A batch takes all the transactions that have arrived, up to 2 MiB, and an error does not make the next attempt's batch smaller. If its changes are applied one at a time,
and failovers come faster than it commits, the subscription makes no progress. That does not explain 60 s of lag after the faults had ended, for which slow application on an overloaded machine is
plausible but unproven. It has since been [fixed](bugs/subscription-falls-behind.md).

## Promises

| promise | what ran against it | result |
|---|---|---|
| Outcomes; durable writes; current reads; atomicity; one snapshot | The workload. | Find 3. |
| Repair is complete; three placements, zones and five voters | The workload, with redundancy required after each round, and `verify_placements()` at the end. | Held. |
| A witness lets the former placement take over | The scripted loss of a sole placement's disk. | Held each time. |
| Row locks and isolation levels | The dependency graph. About 80 kinds of serializable reads against 18 kinds of writes, on plain and distributed tables. | Find 1. |
| Global indexes and constraints | Lookups in the workload; keys of 16 types whose equal values differ in text; four runs of concurrent random transactions on eight keys. | Held. |
| Splits keep every row | The workload; violated `NOT VALID` constraints; backups that begin during a split; the loss of both placements just after one. | Find 10. |
| Exports outlast restarts and moves | The workload, and seven orders of writes, restarts, moves, splits and `TRUNCATE`. | The same rows or `40001`. |
| Databases, schemas, enums, domains, routines, GIN indexes, materialized views, `MERGE`, grouping sets | About 690 statements and 1,200 generated PL/pgSQL expressions, compared with PostgreSQL 15. | Finds 4 and 6, and the differences below. |
| Damaged data is never served | One page of all placements in 24 shards, and then rewrites, splits and index builds. | No wrong answer. Finds 7 to 9. |
| A subscription applies each change once | The workload, and 77 random schemas with cascades and key changes. | No wrong row. Find 2. |
| A dump loads | The workload's dumps, and 22 schemas in three directions. | Find 5. |
| A restore has the writes before its time | Three or four times of each run, and 14 times during index builds and rewrites. | Held. |
| Statistics are the cluster's totals | Counts through a split, a rewrite and a failover; their privileges. | Held. A paused coordinator's counts are left out. |
| A rolling upgrade | The run beside 0.6.0. | Held. |
| The bounds of 2 s, 10 s and 30 s; expiry; wrong clocks | Nothing here. The [black-box checker](blackbox-checker.md) has the bounds and the clocks. | Not tested. |

## Finds

Each had a script with a control that lacks the trigger. "Fixed" means that the script passed afterwards.

| | find | state |
|---|---|---|
| 10 | A split completed before its children were archived. If both placements were lost then, `restore_shard` promised every earlier write, and returned 585,530 of 600,000 archived rows. | Fixed, also beside inserts. |
| 1 | After `ROLLBACK TO`, a serializable transaction's read was not validated against a `TRUNCATE`. | Fixed. |
| 5 | A dump did not load if a domain or a parameter's default called a user's function, or a materialized view read another. | Fixed. |
| 7 | `SET STORAGE` of a table with a lost page was acknowledged, and stopped the shard. | Fixed. |
| 8 | `REINDEX` of a global index with a lost page made every statement on the shard time out. | Fixed. |
| 9 | A lost page of a GIN index is not rebuilt, also not by `REINDEX TABLE`. | Left. The runbook's remedy, a new index, works. |
| 2 | A `TRUNCATE` after a write of a table with a deferrable key stopped a subscription for good. | Fixed. |
| 3 | After a failover or a timeout, the client got the error that an `EXCEPTION` clause catches. | Fixed. The timeout's case is a race without a script. |
| 4 | An inlined trigger that overwrote a value lost that value's error or `nextval`. | Fixed. |
| 6 | Tables of different databases shared a default co-location group, so `set_placement_count` in one lowered the other's redundancy. | Fixed. |

Only find 3 came from the workload. Find 6 showed as deadlocks between two unrelated scripts. Find 10 came from asking where a shard's archive
holds rows that are older than its entries.

These differences from PostgreSQL were seen once each, and were left:

- A `MERGE` that deletes a referenced key and inserts it again gets `23503` under `NO ACTION`.
- `SELECT (SELECT sum(f(t.v))) FROM t` aggregates in the subquery if the inlined `f` ignores its argument.
- A materialized view whose function reads that view finds it empty during `REFRESH`.
- A subscription stops if one statement of the source shifts referenced keys under `NO ACTION`, or if `REPLICA IDENTITY FULL` meets a global primary key and a nullable distribution column.

A serializable transaction's rolled-back or failed `INSERT` does not count as a read of the keys that it tested. That was not compared with PostgreSQL.
