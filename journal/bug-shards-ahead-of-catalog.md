# D47: shards ahead of the catalog refused everything, then answered wrongly (partly fixed)

Found by a model that followed the other testers' leads independently. The cause and the generation are described in [D45](bug-lost-voter-keeps-other-history.md).

A generation appends 256 empty schema changes to each group, and skips OIDs and column ids. Such a shard then serves, runs the next change, and no new column or table meets a lost one.

**Open.** It keeps the physical effect of the lost change: a constraint, a trigger, a dropped table or column, or truncated rows. It is not shown as unavailable. By reading, a placement that replays the lost change from its log finds an empty one in its place, and may fail on later entries. Refusing shards at a skipped version is easy, but had no way out that keeps their rows.

**Test.** `test_metadata_loss.py::test_lost_schema_changes_and_reference_writes_have_no_later_effect`.

**Expected to fail.** `test_a_shard_does_not_enforce_a_lost_constraint` in `tests/cluster/test_metadata_loss.py`.
