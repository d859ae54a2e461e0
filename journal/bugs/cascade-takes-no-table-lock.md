# A schema change aborted a transaction that had cascaded to its table

**Found by** the simulator: seed 2014746 at 849145a.

**Symptom.** An open transaction's `DELETE` cascaded to a child table. `ALTER TABLE` of the child did not wait, and the transaction then got `40001`, "its writes could
not be repeated", with no fault.

**Cause.** A statement locked only the tables that it names.

**Fix.** It also locks the tables on shards that its referential actions may change, as in PostgreSQL.

**Cost.** Schema changes of such a table wait for those transactions, and block them.

**Test.** `test_a_schema_change_waits_for_a_transaction_that_has_cascaded_to_its_table` in `tests/cluster/test_lock_progress.py`.
