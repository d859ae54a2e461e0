# D49: a non-voting coordinator aborted after a declared loss

Found by a model that followed the other testers' leads independently. The cause and the generation are described in [D45](lost-voter-keeps-other-history.md).

It had applied the lost entries, and a check found them contradicted. It now ignores the conflicting entry and installs the generation's image. The lost writes stay only in its `metadata.log.superseded`.

**Test.** `test_metadata_loss.py::test_lost_schema_changes_and_reference_writes_have_no_later_effect`.
