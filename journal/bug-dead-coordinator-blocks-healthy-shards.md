# H19: a dead coordinator and one unavailable shard block healthy shards (open)

**Found by** the project's own documents, and shown by a model that tested the known limits independently. **Open.**

**Symptom.** A coordinator dies during a two-phase commit whose deciding shard has lost both workers. The transaction's keys on
healthy shards stay locked. If it was a migration, all schema changes and new `REPEATABLE READ` transactions wait too.

**Cause.** The decision is stored only on the deciding shard. A participant cannot tell "that shard committed, and another
participant has shown the rows" from "it never got the `COMMIT`". Any timeout that chose would break atomicity in one of the two.

**What we considered.** We wrote no code for these.

| change | why not now |
|---|---|
| Store each decision in Raft | A metadata commit for each multi-shard transaction, which limits the whole cluster's rate. |
| Ask the other participants | It helps only if one of them has the outcome, and they keep no record of ended transactions. |
| Let other schema changes pass a pending commit | That commit stores a whole catalog, which would overwrite them. It would have to store its edits. |

Reads of those keys now wait too, where 0.4.0 answered [with rows that might be old](bug-lost-update-under-row-lock.md). They fail
with `40001` after `request_timeout_ms`. The locks end when the deciding shard returns, or after `restore_shard` or
`accept_data_loss`, whose reports name the waiting shards.

**Expected to fail.** `test_a_healthy_shard_is_writable_after_its_coordinator_and_deciding_shard_die` in
`tests/cluster/test_open_fault_issues.py`.
