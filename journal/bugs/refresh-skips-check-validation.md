# The refresh of a CHECK installed its new rule without validation

**Found by** a model that tested this version's fixes independently. It was a regression of the fix for
[copies that lost writes](migration-copy-loses-writes.md), and never released.

**Symptom.** Version 0.4.0 accepted `'ann@example'` under `CHECK (handle !~* '^[\w]+@')`. After the upgrade, the primary compiled the check
again and installed it although the row violates it. An `UPDATE` of another column of that row then got `23514`.

**Cause.** That fix validates only the checks in `Draft::check_contexts`. `RecompileExpressions`, which the refresher reaches by renaming
a column, did not add a check whose SQL it had changed. Its other caller, a change of a column's type, already added them.

**Fix.** `RecompileExpressions` adds such a check. The finder's script now logs the violation and keeps the old rule, and its control passes.

**Cost.** The refresh of a check scans the table, as documented.

**Test.** `RenameValidatesACheckThatCompilesToOtherSql` in `tests/unit/sql/change_plan_test.cc`.
