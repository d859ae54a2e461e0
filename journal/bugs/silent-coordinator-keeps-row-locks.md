# H53: a silent coordinator's row locks lasted for 10 minutes

**Found by** two testers, both models.

**Symptom.** After `SIGSTOP` of a coordinator, `SKIP LOCKED` skipped its transactions' rows, and drains and leader swaps waited for them, until `idle_transaction_timeout_ms`.

**Cause.** Only a request that waited for a lock aborted a transaction without keep-alives. None of these three waits for a lock.

**Fix.** `TransactionParticipant::AbortIdleTransactions` aborts each unprepared transaction that has had no keep-alive for 5 s, and the waiter's rule is gone. Two gaps in the keep-alives would now abort live transactions, so both are closed:

- The deciding shard got none while its `COMMIT` was unanswered.
- A keep-alive can be queued behind large requests, or unread while the worker's responses are. `ClientTransport::HasBacklog` counts that as one. The worker now also closes a silent connection whose reading it has paused.

**Cost.** A transaction no longer survives 5 s in which its coordinator is paused or has no lease. It gets `40001`.

**Test.** `test_skip_locked_gets_the_rows_of_a_silent_coordinator`.

**Not done.** The swap of a leader that only some coordinators reach still waits for a pause between the transactions of the others.
