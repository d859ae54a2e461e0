# Why 100,000 seeds missed four serious defects

Version 0.3.0 passed 100,000 simulator seeds and 8.7 million black-box operations. A review then found, with ordinary SQL:

1. A write that was answered with `UPDATE 0` or an error was applied afterwards.
2. A multi-step `DELETE` on a table without a primary key removed another key's rows.
3. A prepared transaction with `random()` in its condition, or an expression that fails on another key's row, took its
   shard down for good.
4. A `DELETE` of a row with a cold overflow page logged a wrong digest, which took the shard down too.

Three of them need no fault at all.

## Causes

The checkers varied the faults widely, and the statements hardly at all. More seeds could not have helped.

| hole | hid |
|---|---|
| Every append was unconditional. A second execution has the same outcome as the first, which is stored, so the race was reached and left no trace. | 1 |
| Every table had a primary key that starts with the distribution column. No write took several steps, or evaluated an expression on another key's row. `now()` and `gen_random_uuid()` appeared only in the defaults of inserts. | 2, 3 |
| Large rows were inserted and truncated, but never deleted. | 4 |
| A placement that declared itself corrupt was repaired, and the run passed: clients saw right answers. `40001` and `XX001` were accepted at any time. | 2, 3, 4 |
| Internal thresholds were far above the workload's sizes. The coverage report listed `leader.busy` and `storage.page_spilled` as never hit. | spools, spills, batches, back pressure |

The review's other availability defects are outside the simulator's model, and have process tests instead: memory and
disk exhaustion by one statement, stack overflow, signals, libm and tzdata, and anything that needs a statement to take
time.

## Options for a model

| option | verdict |
|---|---|
| Let all clients write the same rows, and search for a valid order | READ COMMITTED admits too many histories, and each unknown outcome doubles them. The lists already check contention on one key. Not built. |
| Order the writes of a key by an append in the same transaction | It excludes autocommit statements, and only those avoid disk reads, which defect 4 needs. Not built. |
| **One operation at a time owns a group of keys** | Chosen. The model knows every result exactly, errors included. The groups share shards, and defects 2 and 3 are interference between keys. After an unknown outcome the group is retired with two legal states. |

A random condition is checked through `RETURNING`: the returned rows must be a subset of the candidates, and the model
adopts them. The simulator's model is 100 lines of C++, with a predicate beside each generated SQL fragment. The black-box
checker may use only Python's standard library, so it runs the same text on an in-memory SQLite. That would share a
planner bug with the server; the differential test against PostgreSQL covers those.

A failed replay is detected by its probe, after every simulated event, and is excused only by a disk fault on the same
machine. A repeat of an evicted transaction may fail after a schema change, so 30% of the runs have none.

## Results on the unfixed code

| run | seeds with a violation |
|---|---|
| default mix, half of the runs with generated statements | 25 of 200: 13 failed replays, 12 unrepeatable transactions |
| `restart_with_cold_caches` | 50 of 200 |
| `queue_writes_during_restart` | 42 of 200 applied a refused write |

Conditional appends alone found defect 1 in none of the 200 default seeds. It needs many writes queued for a shard
whose two workers restart, hence the scenario. The probes fire long before clients see a wrong result: of 80 violations
from defects 2 to 4, only two were differences from the model.

With real processes and no fault, the generated statements took a shard of 0.3.0 down for good within one 15 s run.

## What the wider checks found next

| finding | how | fix |
|---|---|---|
| In the first version of the replay fix, every one-row `INSERT` into a table with a constraint but no primary key failed its replay. With a `BEFORE INSERT` trigger, SQLite evaluates the rowid expression of `VALUES` twice, and replay runs no trigger. | 152 of 300 seeds | Such an insert is logged as a resolved statement. |
| An autocommit write committed, and then the coordinator failed to read its spilled `RETURNING` rows. The client got `58030`, which promises that nothing was applied. 0.3.0 has this defect too. | One of 3,000 seeds, with a shrunken spool and I/O errors | `08007`. Sending the rows before the commit would let a slow client hold locks. |
| A cancellation missed a request that waited for its placement to become the leader. The read ran later, and its stream kept a snapshot and one of the shard's 256 slots until the connection closed. | One of 3,000 seeds, with one slot | The placement cancels waiting requests. A new check counts the open reads at the end of every run. |
| Writes that waited for a lock filled the leader's request limit, which then refused the read of the lock's holder. The shard stalled for as long as new waiters came. | One of 5,000 seeds, with a limit of 3 instead of 32,768 | Waiting writes do not count against reads. |

The first guess for the leaked stream was a read that is sent again after a failed confirmation. It was wrong: streamed reads
use the leader's proof. The first scenario for it restarted both workers, and caught nothing in 60 seeds, because a restart
changes the epoch and the waiting request is then refused.

Three seeds ended with `no progress` for a reason in the simulator. Bit flips had made a sole placement's file impossible to
open, and the simulated operator waited for three failed repairs that never started. It now follows the runbook.

At first `simulator mutate` needed 54 seeds to catch the removal of stable row ids. Since 60% of the runs concentrate their
statements on one table, 6 of 100 seeds catch it.
