# A load whose rows preceded their parents took quadratic time

**Found by** a model that tested clients. A `COPY` of 100,000 rows into a self-referencing table took over 30 s, and blocked the shard's other writers. So did children before their parents under a deferred key.

**Cause.** For each key without a parent, the queued check looked for a child that still had the key. Without an index on the referencing column, that is a scan.

**Fix.** Where a violation would only be deferred, the shard runs the check without that condition. This may defer a key that the statement has replaced again. The final check runs the whole text, and looks for the child only if the parent is still missing.
The condition is cut from the queued text, because shards store their triggers.

**Remaining.** A transaction that deletes such children again, instead of inserting their parents, still scans once for each key at its commit.

**Test.** `test_rows_before_their_parents_do_not_each_scan_the_table`.
