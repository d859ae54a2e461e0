# H19: a dead coordinator and one unavailable shard block healthy shards (open)

**Found by** the project's own documents, and shown by a model that tested the known limits independently.

**Symptom.** A coordinator dies during a two-phase commit whose deciding shard has lost both workers. The transaction's keys on
healthy shards stay locked. If it was a migration, all schema changes and new `REPEATABLE READ` transactions wait too.

**Cause.** The decision is stored only on the deciding shard. A participant cannot tell "that shard committed, and another
participant has shown the rows" from "it never got the `COMMIT`". Any timeout that chose would break atomicity in one of the two.

**Why the keys must stay locked.** Take two runs in which shard P is prepared, the coordinator sends `COMMIT` to the deciding shard D and dies, and
D's two workers stop. In one, D has logged the commit and a client has read its rows there; in the other, the message was lost. Every running node
has received the same messages in both, so P acts alike in both. Committing is wrong in the second run, since D aborts when it returns, and aborting
is wrong in the first. Only a third copy of the decision helps, and two copies per shard is the design.

| change | why not |
|---|---|
| Store each decision in Raft | A metadata commit for each multi-shard transaction, which limits the whole cluster's rate. |
| Ask the other participants | It does not help in those two runs. It helps only if one has the outcome, and they keep no record of ended transactions. |
| Three-phase commit, with Raft only for recovery | By reasoning, this is a real fix. A commit needs a pre-commit on every participant, so any survivor can fence itself and propose its own state to Raft, where the first proposal wins. It adds a durable round, and snapshots, mixed commits and restores all read the outcome from the deciding shard. Not built. |

**The window is now one round of `PREPARE`.** The coordinator used to prepare the other shards even if the deciding shard had been lost long before, at any time since
the transaction's last write to it. A live coordinator then blocked the keys too, since its `COMMIT` got no answer. It now first checks that the deciding leader still has the
transaction, and otherwise prepares nothing and fails with a definite error. That fixes the case that first showed the bug
(`test_no_shard_prepares_while_the_deciding_shard_is_silent`), but not the two runs above, in which the shard is lost after that check. The cost is one more round trip,
without a sync, in each commit that sends `PREPARE`. It was not measured.

**What else was fixed.** Nothing that does not depend on the outcome needs to wait.

| waited | now |
|---|---|
| Every schema change, since the pending commit stores a whole catalog. | A change is applied to both catalogs, if its effect on them is the same and touches nothing in which they differ (`ApplyCommutingEdits`). One that validates rows, builds an index or also writes shards still waits. |
| Every new `REPEATABLE READ` transaction. | It starts if the commit needs an unavailable shard, and gets `40001` only for that commit's tables. |
| The recovery of other abandoned operations, since each SQL loop took only the first. | Each operation has its own task. |

`tests/cluster/test_unresolved_commits.py` tests the first two, with both outcomes. The third has no test of its own.

Reads of those keys now wait too, where 0.4.0 answered [with rows that might be old](lost-update-under-row-lock.md). They fail
with `55000`, [as requests for the deciding shard do](../failing-fast.md). The locks end when the deciding shard returns, or after `restore_shard` or
`accept_data_loss`, whose reports name the waiting shards.

**Expected to fail.** `test_a_healthy_shard_is_writable_after_its_coordinator_and_deciding_shard_die` in
`tests/cluster/test_prepared_transactions.py`, which kills the nodes after `PREPARE`.
