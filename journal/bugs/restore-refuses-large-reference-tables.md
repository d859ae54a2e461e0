# D20: a backup with large reference tables could not be restored

**Found by:** a model that tested backups independently.

**How it showed.** With 70 MB of reference rows, `backup verify` passed and `restore_cluster` failed with 54000.

**Cause.** The whole metadata content was one Raft command, and a command is limited to 64 MiB. The schema histories counted too.

**Fix.** The coordinator uploads the serialized content as `RestorePart` commands of 4 MiB, which the state and its image keep.
The final command names the upload, so the restore is still one atomic step, and an interrupted upload leaves the cluster new.
Commands of 0.4 with inline content replay as before.

**Attempts and wrong guesses.** Raising the limit was rejected by reasoning: one entry of hundreds of MB stops heartbeats and
leases. Applying the reference rows in several ordinary changes was rejected too: after a crash in between, a later `CREATE TABLE`
would get the id of a table with orphan rows.

**Cost.** Each coordinator holds several copies of the content in memory while it applies the final command. An abandoned upload
stays in the metadata until the next one.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_large_reference_tables_reach_a_restarted_worker_and_a_restore` (300 MB).
The simulator shrinks the part size.
