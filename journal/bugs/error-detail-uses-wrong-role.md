# C4: constraint errors showed stored rows to a role without `SELECT`

Found by a model that tested clients and access control independently.

**Symptom.** Under `SET LOCAL ROLE`, a failed `UPDATE` printed the whole stored row.

**Cause.** The privilege for the detail was checked after the error had rolled the role back.

**Fix.** `TransactionBlock::Fail` returns the role that was in effect at the error. A failed `COMMIT` rolls back earlier, so it records that role.

**Test.** `test_error_detail_follows_the_role_of_the_failed_statement` in `tests/cluster/test_session_state.py`.
