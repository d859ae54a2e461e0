# D46: a restore filled a new table with a lost table's rows

Found by a model that followed the other testers' leads independently. The cause and the generation are described in [D45](lost-voter-keeps-other-history.md).

The new table reused the lost one's shard id and epoch. A generation skips the ids, raises all epochs, and begins a new backup.

**Test.** `test_metadata_loss.py::test_a_backup_does_not_mix_a_lost_table_with_a_new_one`.
