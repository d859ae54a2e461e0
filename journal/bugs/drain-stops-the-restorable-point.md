# D71: the restorable point stood still during a drain

**Found by** a model that tested the operator's tools. A restore after 20 s of a drain lacked all 197 rows of that time.

**Cause.** A point became restorable only at a moment when every worker's report matched its leaderships, and each new leader had archived a round.
A handover every second left no such moment. A backup could not become complete meanwhile either.

**Fix.** A worker reports on the leaderships that have a closure, and up to which index that is all of them (`covered_index`). Each coordinator keeps every
shard's last closure through its changes of leader (`CoverageTracker`).

**Rejected by reasoning.** Starting a new chain at the last restorable index: overlapping handovers then hold that index for ever.
Listing the new leaderships in the report: after a restart those are all of a worker's shards.

**Cost.** 48 bytes for each shard on each coordinator. Erasing dropped shards still waits for a moment without a handover, which only delays it.

**Test.** `test_backup_status.py::test_backup_completes_and_advances_while_leaderships_move`.
