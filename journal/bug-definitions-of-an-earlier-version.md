# W26: foreign keys, indexes and checks of version 0.3 gave wrong results

The changelog named some; two models that tested the known limits and upgrades independently showed wrong rows and placement faults.

**Cause.** Shards keep the SQLite text with which an object was created: triggers that skip an `ON UPDATE` action for an equal key, indexes without zone
rules, and the old character classes of regular expressions.

**Fix.** The [`DefinitionRefresher`](bug-zone-update-splits-answers.md) rebuilds those indexes and validates those checks once the primary serves. It also replaces
the triggers of tables with an `ON UPDATE` action in one schema change, and records that as the catalog's `trigger_revision`.

**Remains.** The old text is in effect until the refresh ends, and for good if the rows violate the new meaning, which the primary logs. Indexes on `sin`, `exp` and
the like cannot be created again, and stay. A sequence that 0.3 left below its `MINVALUE` still needs `setval`.

**Test.** `test_index_without_zone_rules_is_rebuilt` in `tests/cluster/test_upgrade.py`. The fixture has no `ON UPDATE` action and no regular expression; those two
were checked only with the finders' scripts and a 0.3.0 binary.

What remains has no expected-failure test. Only version 0.3 creates such objects, and the tests have just its stored fixture.
