# `SKIP LOCKED` skipped the rows that its own statement had locked

**Found by** a tester, a model, in one session and without a fault.

**How it showed.** On a distributed table, `WITH due AS (SELECT id FROM jobs WHERE is_due(id) FOR UPDATE SKIP LOCKED) UPDATE jobs ... FROM due` changed no row, so the queue was never served.
A second locking query in one statement returned other rows than in PostgreSQL.

**Cause.** Such a query first reads its candidates from the snapshot, and omits the locked ones. A read of a snapshot named its transaction only on a shard that an earlier statement had written.
So where the transaction's first lock came from an earlier step of the same statement, the leader took it for another transaction's.

**Fix.** That read names the transaction on every shard where it has a lock. It still sees none of the statement's writes.

**Cost.** On such a shard the read runs on a private view.

**Test.** `test_claim_does_not_skip_the_rows_that_its_statement_has_locked`.
