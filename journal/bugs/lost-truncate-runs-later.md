# D42: a lost TRUNCATE ran after the recovery

Found by a model that followed the other testers' leads independently. The cause and the generation are described in [D45](lost-voter-keeps-other-history.md).

Workers kept the lost change under its version, which the next change reused. They now drop their schema changes when the generation changes, and the skipped versions are empty.

**Test.** `test_metadata_loss.py::test_lost_schema_changes_and_reference_writes_have_no_later_effect`.
