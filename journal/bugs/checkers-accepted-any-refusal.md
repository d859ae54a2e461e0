# T4, T5: the checkers accepted any refusal, and some rules had no check

**Found by** a model that read the tests.

| gap | now |
|---|---|
| The simulator accepted any `is unavailable` once a run had had a fault. | A worker must have had a fault within 2 s of the statement, by the simulator's own record, and so must each worker that the error calls down. |
| It excused a refused or early restore by flags that the product sets. | A gap also needs a worker's fault or a small `log_retention_bytes`, and unmeasured clocks need a fault. |
| `check --overlapping-faults` accepted any `55000` and `55P03`. | The injector's faults are recorded. `55000` needs one on a worker of that shard within 10 s, and `55P03` one on any worker. |
| Its test needed one acknowledged append. | It needs a quarter of them. Three runs had 71 to 81%. |
| Two rules of row locks had no mutation. | `write_beside_decided_commit` and `insert_duplicates_during_index_build` each caught theirs with the fourth seed. |
| The packet loss test read only the logs. | It compares the primary and the active placements too, unless the test machine or its disk has stalled meanwhile, which a reviewer showed to change them. Running it found [a bug](two-workers-suspected-alternately.md). |

`prepared_row_locks_restored` and the limit of an ordered aggregate on a shard (`test_refused_writes.py`) had got their checks with other fixes.

**What the stricter rules found.** Nothing. 150 seeds with 695 refusals pass even with no margin after a fault, and 500 pass with 5 s.

**Their limits.** Faults fill most of a simulated run, and the simulator does not know which workers hold a shard, so a wrong refusal passes while any worker has a fault. Two bugs that we planted in `OutageTracker`, which
should prolong outages, were not caught by 12 and 60 seeds; we did not check that they caused a refusal. Most runs have a fault, so the rules on restores apply to few.

**Tests.** `test_a_refusal_needs_a_recent_fault_of_its_workers`.
