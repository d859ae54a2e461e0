# A load holds the writers of co-located tables until its last batch (open)

This is a remainder of [L8](stalls-at-the-limits.md), which a model found.

**Cause.** A shard has one writable connection. Another writer would make the leader undo the load's batches and repeat them, so the load [keeps the shard](../table-scoped-locks.md).

**Tried.** Without the wait of 10 us for each changed row, an insert into another table still waited for nearly all of a load of a million rows on one shard. We did not find what else holds it.
Three alternating runs on a loaded machine, in seconds:

| | the load | the slowest insert |
|---|---|---|
| with the wait | 5.6, 5.2, 4.5 | 5.2, 4.7, 4.2 |
| without it | 5.5, 4.6, 3.9 | 5.1, 4.2, 3.7 |

By reasoning, passing between batches would only move the stall: the commit then repeats all of the load's writes on that connection.

**Test.** `test_writer_passes_the_load_of_a_colocated_table` in `tests/cluster/test_open_load_issues.py` is expected to fail.
