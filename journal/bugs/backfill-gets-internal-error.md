# W31: A backfill of a table without a primary key fails with XX000

**Found by** a model that tested schema changes independently.

**How it showed.** `UPDATE` of a rewritten table of 30,000 rows sometimes gave `XX000: interrupted`.

**Cause.** The work budget interrupted the row hook's own query, and the hook's error was reported before the budget's.

**Fix.** A stopped work meter takes precedence over any error of the hook, so the write is repeated in the background,
or is reported as cancelled.

**Test.** `BudgetThatEndsInTheRowHookIsNoUserError` in `tests/unit/storage/logged_write_test.cc`.
