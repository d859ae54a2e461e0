# A split failed one kind of write, and long transactions postponed it

**Found by** the models that designed splits, which stated both as limits.

## A write after a side effect got `40001`

**Cause.** Such a statement cannot run again as a whole, and a child cannot serve its snapshot. It therefore locks its keys first, for which a split waits. But after an earlier write of its transaction it locks only
the rows that it finds, since key locks could deadlock, and so had not reached the shard yet. The first statements that were tried did not show it: the side effect must be in a subquery of another table, with a constant key for the write.

**Fix.** Before its snapshot, it opens its transaction on those shards with a write that locks nothing. Locking the keys would have brought the deadlocks back.

**Cost.** One round trip for such a statement. A write that first searches for its keys opens no transaction on every shard; whether it can still fail was not tested.

**Test.** `test_later_statement_with_side_effects_does_not_fail_beside_a_split`.

## Transactions of over 1 s without a gap postponed it

**Cause.** A split shared the rule of a handover, which holds new transactions only if the open ones end within a second.

**Fix.** A split measures them however long they take, and then holds new ones for up to four times that. Aborting them, as a drain does, would break the promise that a split aborts none.

**Cost.** The shard's new transactions wait for about one long transaction. The hold ends at half of `request_timeout_ms`, so that no waiting write fails. Longer transactions that overlap still postpone the split:
a cutover needs a moment without an open transaction, so one of them would have to fail.

**Tests.** `test_consecutive_long_transactions_do_not_postpone_a_split`, and `HandoverTest.SplitHoldsTransactionsAfterALongOneAndAbortsNone`.
