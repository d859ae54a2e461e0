# D40: damage at the end of a metadata file passed for a torn write

**Found by:** a model that followed up other testers' leads.

**How it showed.** With the last sector zeroed, `verify` exited 0 and the restore lacked rows that `wait_for_backup` had covered.

**Cause.** Any invalid suffix counted as a torn write, and nothing else recorded how far the file had reached.

**Fix.** Before a coordinator reports a restorable point, it replaces a small file under `progress/` with that record. A restore
uses that point if any coordinator's records reach it, and otherwise fails with XX001 and names the last intact time. A damaged
end of a log segment already failed the plan.

**Attempts and wrong guesses.** A commit mark after each record is lost with the same sector. A length in the file's head needs a
new format and an overwrite in place.

**Cost.** Three more syncs, at most twice a second, on each coordinator.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_damaged_end_of_the_metadata_is_not_taken_for_a_torn_write`.
