# D50: a timed restore silently lacked up to 5 s after a clock ran ahead

**Found by:** the project's own documents listed it as a limit; a model that checked histories measured up to 5.8 s.

**How it showed.** While a worker's clock was ahead, and until real time caught up, a timed restore succeeded without its last
seconds.

**Cause.** Commit times only rise, so one fast clock stamps every dependent write with a future time, and the cut by time drops
them.

**Fix.** No cut can then have all writes before the time and none after it, because their real times are recorded nowhere. So the
restore says so. Workers report their highest commit time, the primary measures its lead over its own clock, and each point
records it. A restore near a lead of over 0.1 s fails with 22023 and names the time that it can guarantee; `confirm => true`
accepts that.

**Attempts and wrong guesses.** A plain refusal would make an hour unrestorable after a clock was an hour ahead. Cutting by Raft
index alone would include the mistake that the operator wants to undo.

**Second fix.** A lead that real time overtook before the next report went unseen. A worker now samples its commit time every 20 ms, and reports the highest lead three
times. Backups of 0.4 have no record of leads, so the restore compares each shard's last entry with the time by which it must have been archived.

**Third fix.** A worker that died before its next report took a short lead with it. The coordinators have seen that commit time in the write's response, and now report it too (`LeadOfWorkersThatCrashAtOnceIsReported`).

**Fourth fix (D63).** If the worker and the coordinators died at once, nobody reported. Points now record the intervals for which all workers, or all coordinators, have
reported, and any other time needs `confirm` (`LeadThatNoNodeHasReportedNeedsConfirmation`). Either role suffices, because an acknowledged write has passed both; asking for the workers alone would
refuse two seconds around each failure of one of 400. Recording the gaps instead would miss the case itself, in which nobody is left to record one.

**Fifth fix.** For a backup of 0.4, the comparison with the log was only as exact as the points and rounds, about a second: a write with a lead of 0.2 s and one that came 0.2 s later left the same files.
We took that for a proof that no fix exists. A reviewer, a model, saw that it shows only that the lead cannot be measured, and not that the restore must be silent. Such a time now counts as one without clock reports, and the comparison is deleted.

**Cost.** Every timed restore of a backup of 0.4 needs `confirm`.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_time_at_which_a_clock_was_ahead_needs_confirmation`, and in `tests/simulator/backup_timing_test.cc`,
`LeadThatEndsBetweenTwoReportsIsReported` and `LeadInALegacyBackupIsReported`.
