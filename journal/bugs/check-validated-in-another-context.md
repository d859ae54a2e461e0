# Migrations get a false 23514 from a check that reads the clock

**Found by** a model that tested the fixes for transactions independently.

**How it showed.** Converting one column of a reference table failed on `CHECK (ends_at >= now())` of another. `BEGIN;
ADD CHECK (created_at <= clock_timestamp()); INSERT; ADD COLUMN; COMMIT` failed on its own row. Both were regressions of
[W12's fix](reference-check-validated-without-context.md).

**Cause.** `COMMIT` validated every check of a copied table again, and validated the final rows, also later ones, in one
statement's context.

**Fix.** Only a check that a statement has added, validated or retyped is validated. That happens before the
transaction's next write of the table, which is locked by then, instead of at `COMMIT`. Triggers check the later rows.

**What remains.** Rows that other sessions write between `ADD CHECK` and that lock, or `COMMIT`, are judged at the time
of `ADD CHECK`. PostgreSQL would have made those sessions wait.

**Test.** The scripts `copy_keeps_a_check_that_has_expired` and `later_rows_obey_a_check_in_their_own_context` in
`tests/cluster/test_migration_validation.py`.
