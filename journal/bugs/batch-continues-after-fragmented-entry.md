# A worker aborted when a batch continued after a fragmented entry

**Found** by simulator seed 256 of a build near f4439335, without any fault: `check failed: store_.connection().owner() == ConnectionOwner::kEventLoop`.

**Cause.** A batch of statements must stop after one whose entry needs fragments. It compared the changed rows and the returned rows each with 64 KiB. But an entry of changed
rows is split above 64 KiB in all, and this one had 75,750 bytes. The batch's next write then found the connection taken.

**Fix.** The batch stops once both together exceed 32 KiB. The seed passes with only that change. `StatementBatchTest.StopsIfChangedAndReturnedRowsTogetherNeedFragments` fails without it.
