# W26: foreign keys, indexes and checks of version 0.3 gave wrong results

The changelog named some; two models that tested the known limits and upgrades independently showed wrong rows and placement faults.

**Cause.** Shards keep the SQLite text with which an object was created: triggers that skip an `ON UPDATE` action for an equal key, indexes without zone
rules, and the old character classes of regular expressions.

**Fix.** The [`DefinitionRefresher`](zone-update-splits-answers.md) rebuilds those indexes and validates those checks once the primary serves. It also replaces
the triggers of tables with an `ON UPDATE` action in one schema change, and records that as the catalog's `trigger_revision`.

**Until the refresh ended,** the old text decided about writes, and for good if the rows violated the new meaning. Reads use an index only if its text equals theirs. Now:

| object | rule |
|---|---|
| A check | The replacement of the triggers also gives it the current rules. If the later validation finds a violating row, it becomes `NOT VALID`. |
| A unique index | That step marks it (`has_former_rules`), and writes that may add entries get `55000` until it is rebuilt. |
| Both, before that step | An `INSERT` or `UPDATE` of the table gets `40001`. |

Refusing all writes under a stale check was rejected, because that includes the `UPDATE` that corrects a row. **Cost:** such an index takes no inserts during its rebuild, also after
an upgrade from 0.4, and a row that violates a check can be updated only to valid values. The cascade of a `DELETE` or of a reference write is not refused.
`test_no_write_is_accepted_under_former_rules` in `tests/cluster/test_upgrade.py` has a fixture that 0.3.0 wrote.

**Indexes on `sin`, `exp` and the like** stayed at first, because new ones are refused. With and without FMA instructions, this machine's C library gave different
results for 662 of a million calls of `sin`, so a file that is copied to another processor can have entries that a delete does not find. A stored expression now
compiles to MPFR's correctly rounded result, and the refresher rebuilds the index. It keeps its uniqueness, but queries no longer use it, because they have
the C library's values. Dropping such indexes was rejected, since that would lose a unique one's rule. A dump's `CREATE INDEX` for one is still refused.

**A sequence below its `MINVALUE`** is moved to that value by a new field of the reservation command, which does nothing to a counter within its range. A plain `setval`
could have repeated values that were drawn meanwhile.

**Test.** `test_index_without_zone_rules_is_rebuilt` in `tests/cluster/test_upgrade.py`. The fixture has no `ON UPDATE` action; that
was checked only with the finders' scripts and a 0.3.0 binary.
`test_index_on_sin_no_longer_depends_on_the_processor` is beside it, and `CounterBelowTheMinimumAdvancesOnce` is in
`tests/unit/metadata/state_machine_test.cc`. The fixture has no such sequence either, so the refresher's part was checked with a 0.3.0 binary.
