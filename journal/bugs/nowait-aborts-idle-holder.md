# W34, H21: `NOWAIT` and expiry aborted idle transactions

**Found by** two models, which tested concurrent transactions and backups independently.

**Symptom.** `FOR UPDATE NOWAIT` took the lock of a transaction that had been idle for 5 s, instead of failing with `55P03`.
Expiry aborted such a transaction too, even one that had only written another plain table.

**Cause.** `LockWaits::Check` aborted idle holders for any request, also one that never waits.

**Fix.** Only a request that waits aborts an idle holder. That alone would have left a dead coordinator's locks for 10 minutes
wherever all clients use `NOWAIT`. So an idle transaction now sends keep-alives too, marked as idle, and any request aborts a holder that gets none.

**Cost.** One small message each second for each shard of an idle transaction.

**Test.** `test_requests_that_do_not_wait_abort_only_the_holders_of_a_silent_coordinator` in
`tests/cluster/test_lock_progress.py` fails with 0.4.0.
