# A split's cutover stops its shard behind mass writes

A model found it, as a tester.

**Symptom.** Beside a batch job that updated 100,000 rows at a time, a split stopped all reads and writes of its shard for 4 to 7 s.

**Cause.** The cutover began when the children lacked at most 128 log entries. One such update is a few entries, and takes longer to import than to run. So the backlog grew, and the parent
stopped with several of them outstanding. It also stopped its reads then, although no child can serve before the outcome is proposed.

**Fix.**

- The parent first ends only its log, as in a handover. It stops its reads just before the proposal.
- The log does not end while the children lack a long write.
- After each long write, the next waits until the children have imported two. Holding them all until the backlog is empty was rejected on paper, since that grows with the copy's duration.
  A transaction that has only tried such a write gives its locks back first. Otherwise it would hold the shard against all other writers.
- A write that follows another of its transaction cannot wait without its locks. After three such entries the cutover goes ahead as before, so that the split still ends.
- Routing a mass write no longer takes a thread that commits need.

`bench/scale/split_beside_mass_writes.py`, with a million rows, on a shared machine with a load average of 60 to 110 on 32 cores:

| seconds, four alternating runs | before | after |
|---|---|---|
| slowest read | 0.27, 2.36, 3.30, 0.51 | 0.011, 0.011, 0.024, 0.007 |
| slowest one-row write; 0.25 to 0.32 without a split | 0.73, 2.37, 3.29, 0.66 | 0.46, 0.59, 0.42, 0.26 |
| slowest mass write | 0.77, 2.53, 3.50, 0.70 | 1.12, 0.88, 0.79, 0.54 |
| the split | 47, 14, 10, 30 | 12, 10, 12, 7 |

**Cost.** The batch job runs at under half of the import's speed from the end of the copy until the cutover. If it spans shards, it keeps its locks on the others while it waits.

**Test.** `tests/simulator/split_cutover_test.cc` counts the imports between the end of the log, the end of the reads and the proposal.
