# Each version of a reference table copies entries of all its indexes, and a node aborts

Found by a model that tested the [eviction of those indexes](remaining-memory-aborts.md). With lookups by 136 sets of columns on 7,000 rows, 40 to 60 idle snapshots
with a one-row `INSERT` between them aborted a worker under `RLIMIT_DATA`.

An index keeps up to 8,192 entries for the rows that changed since it was built, and each version copies them. Nothing limited their sum or counted it.

Fix: the indexes of one version share that limit, and those beyond it are dropped, to be built on their next use. The remaining 128 KiB count toward a worker's history and a savepoint's charge.

Cost: a table with several indexes rebuilds them after fewer writes.

Test: `test_old_reference_versions_do_not_multiply_their_indexes`.
