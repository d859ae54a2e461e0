# H23: one damaged metadata copy of three failed a restore

**Found by:** a model that tested backups independently.

**How it showed.** One flipped bit in one coordinator's file gave XX001.

**Cause.** The history kept one point for each index.

**Fix.** On damage, the restore reads any other record of the same content version at that index or later, which differs only by
higher sequence values.

**Attempts and wrong guesses.** Loading the history again without the damaged file was rejected: the other coordinators' latest
point can be half a second older, which silently omits writes. The script's control failed once with 55000 because the cluster
stopped before the other coordinators had recorded the first complete backup; the progress file of
[D40](verify-accepts-damaged-backup-tail.md) now covers that.

**Cost.** None measured.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_damaged_metadata_is_read_from_another_coordinator`.
