# D58: five seconds of a wrong clock deleted all earlier backups

**Found by:** a model that tested 0.5.0 as an operator.

**Cause.** The primary began a backup when its wall clock differed from the last start by `backup_interval`, in either direction. A step began one,
its correction another, and retention kept only those two. The same clock also expired the pins of running restores.

**Fix.** No wall clock takes part in either decision. Each point records for how long its backup has been archived, by monotonic clocks. A restarted coordinator
continues from the highest age in the archive. A pin has a duration, and expires once the primary has seen it unrenewed for that long.

**Other options.** A second coordinator's clock as a witness, as in expiry, does not exist beside a sole coordinator. It also leaves a wrong `started_at`, which
begins the next backup at once. An age in Raft needs a new command for a value that only the archive uses.

**Cost.** The time for which the cluster is stopped does not count. A backup of 0.5 has no age, so its interval begins again at the upgrade.
An abandoned pin delays retention by up to a day from the first attempt, also if it is older.

**Test.** In `tests/simulator/backup_timing_test.cc`: `StepOfThePrimaryClockStartsNoBackup`, `BackupIntervalContinuesAfterARestart` and `PinLastsForItsDurationWhateverTheClocksShow`.
