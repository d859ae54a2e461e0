# `LOCK TABLE` and `DECLARE` succeeded in a pipeline without `BEGIN`

**Found by** a tester, a model. PostgreSQL 15 gives `25P01`.

**Cause.** The statements before one Sync and those of one Query message had the same state, but PostgreSQL treats only the latter as a block.

**Fix.** `TransactionBlock` records which it is. A function can still lock a table.

**Test.** `test_pipeline_is_no_transaction_block` in `tests/cluster/test_client_statements.py`.
