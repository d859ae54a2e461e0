# A scan gets `XX000` beside a `SERIALIZABLE` commit

A model that had not written the code saw one plain `SELECT` fail with `no such table` in a run with faults. It then scanned a table of 8 shards and one row
in three sessions, one run each:

| beside the scans | errors | scans that succeeded |
|---|---|---|
| `SERIALIZABLE` transactions that read the table and update the row | 6 | 1,667 |
| The same, and moves of placements | 119 | 3,653 |
| Moves and restarts of workers only | 0 | 4,661 |
| All three, with rows on every shard | 0 | 3,973 |

The first guess, a repair of an unwritten shard, was wrong: no fault is needed. The error needs shards that were never written, and that a `SERIALIZABLE`
commit validates. No scan returned wrong rows.

A shard now creates its tables before it prepares a serializable read, as it does for a write (204d704f). The first row's run then had no error in 1,255 scans.

Test: `test_unwritten_shard_scans.py`.
