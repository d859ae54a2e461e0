# D48: workers kept lost reference rows

Found by a model that followed the other testers' leads independently. The cause and the generation are described in [D45](lost-voter-keeps-other-history.md).

A reconnecting worker got no rows if the versions were equal. The reference version now continues at the generation's index, so every worker reloads them.

**Test.** `test_metadata_loss.py::test_lost_schema_changes_and_reference_writes_have_no_later_effect`.
