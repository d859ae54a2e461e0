# D22: a timed restore silently omitted acknowledged writes

**Found by:** a model that tested backups independently.

**How it showed.** A restore succeeded with up to 2.1 s of acknowledged rows missing, after the backup directory was missing for 3
s, or with a large reference table and no fault.

**Cause.** A coordinator leaves out metadata points when 64 are queued, and its archiver sees only some snapshots.
`FindPointAtTime` then fell back by up to 5 s without an error.

**Fix.** A time between two points that differ in content and are not consecutive is refused with 22023, which names both. So that
this stays rare, the state machine records the state before and after each entry that may change the content, and the archiver
takes those instead of the snapshots that it happens to see.

**Attempts and wrong guesses.** Refusing alone would have rejected ordinary times, because the archiver runs on a SQL loop whose
refreshes are coalesced. We tried to prove that the union of all coordinators' points is exact; it is not once one of them has
crashed with points queued. Archiving the previous snapshot under a later index was wrong too: it lacks the sequence values
reserved in between.

**Cost.** While backups run, two more copies of the metadata state (which shares its tables) for each schema change or reference
write.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_time_whose_metadata_was_not_archived_is_refused` and
`test_every_time_between_concurrent_metadata_changes_is_restorable`.

**After the fix.** A model that tried to break it got 22023 for 12 of 20 times with no fault, with 200,000 reference rows and 30 updates a
second, while `list` showed one interval. The gaps were 0.07 to 0.3 s. `list` now counts them. Each point had exported and
compressed all reference rows. In format 3 it holds only their difference from the previous point, which is found by comparing the snapshots' shared
chunks. A reader applies up to 10,000 such changes. Test: `test_changes_of_large_reference_tables_leave_no_gap`.
