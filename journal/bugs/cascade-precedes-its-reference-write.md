# A session sees a cascade, and then the old reference row

**Found by** two models independently, which tested recorded histories and the operator's tools.

**How it showed.** A session read a child table until `ON DELETE CASCADE` had removed its row. Its next statement still found the parent, in 48
of 50 deletes, and for 3 s if the writer's coordinator died. `ON UPDATE CASCADE` showed a key that the parent lacked, once a dead coordinator's
exclusive lock had expired, or after a restore to a time inside the cascade.

**Cause.** A cascade commits on shards before its reference rows are published. Only a statement with a snapshot on shards waited for that.

**Fix.** Every statement that reads a reference table first waits while a cascade from one of its tables is committing. The writer now waits until
all coordinators have applied its announcement, so none can miss that state.

A foreign key check on a shard cannot wait, so an insert of the new key got `23503` until the publication. Making all writes of the referencing tables wait
would stop them for as long as a dead coordinator's cascade needs an unavailable shard. Instead the coordinator turns that error into `40001`, which the old key
gets too, if a cascade of that table was committing at any time during the statement. Its start is not enough: the statement may have waited for the cascade's
locks (`test_the_new_key_of_a_cascade_is_no_foreign_key_violation`).

**Cost.** A cascade holds its shards for one more round to the coordinators, or until the lease of one that has just died ends. Reads of the
reference table wait for the commit on shards, and for the recovery of a dead coordinator's cascade. They get `40001` after `request_timeout_ms` if
that needs an unavailable shard, or after 2 s in a transaction with row locks.

**Test.** `test_a_reference_read_follows_the_cascade_of_a_dead_coordinator` in `tests/cluster/test_observed_transactions.py`.

**A changed scenario.** `hide_cascade_commit` hid the announcement from the reader's coordinator, which now stops the cascade. It therefore opens the
snapshot first, and delays its reads until the commit. Without `coordinator_clock_follows_metadata`, 84 of 100 seeds have a violation.
