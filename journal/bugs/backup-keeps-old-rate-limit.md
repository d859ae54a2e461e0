# A new backup waited at the old rate

**Found by:** a model that tested the operator's tools independently.

**How it showed.** After `bytes_per_second => 100`, a second `start_backup` without a limit hung with no error.

**Cause.** The image copy slept for a whole chunk, 2.9 hours at that rate.

**Fix.** The pause ends when another backup begins.

**Cost.** None measured.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_replaced_directory_is_restorable_only_after_new_images`.
