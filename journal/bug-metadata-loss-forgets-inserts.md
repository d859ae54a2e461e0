# D44: a table counted as never written, and serial values repeated (partly fixed)

Found by a model that followed the other testers' leads independently. The cause and the generation are described in [D45](bug-lost-voter-keeps-other-history.md).

A generation clears `is_unwritten` of every table.

**Open.** Sequences still repeat the values of lost reservations, of which no surviving node need have a record. The declaration's report and the runbook now say so.

**Test.** `test_metadata_loss.py::test_lost_schema_changes_and_reference_writes_have_no_later_effect`.

**Expected to fail.** `test_a_sequence_repeats_no_value_after_a_declared_loss` in `tests/cluster/test_open_fault_issues.py`.
