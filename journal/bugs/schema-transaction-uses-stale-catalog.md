# C25: after a schema statement, a transaction missed others' changes

A tester, a model, found that such a transaction got `42P01` for a table that had been committed since, and that `SET ROLE` succeeded after its revocation, also to a superuser.

The private catalog was moved onto the published one only when a plan was admitted or an edit applied. That is after compilation and the privilege check, and never for a utility statement.

Every statement now begins with that move, also inside a function. If the transaction's own edits conflict with the new catalog, each statement but a transaction command fails with that conflict, so the stale catalog authorizes nothing.
It costs one comparison for a transaction with a private catalog.

Test: `test_schema_transaction_sees_later_commits`.
