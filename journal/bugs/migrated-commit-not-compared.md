# K12: a transaction that was prepared across a migration had no effect digest

**Found by** the project's own documents.

**Symptom.** None was seen. A follower whose replay of such a transaction differed from its leader's would have gone unnoticed until `verify_placements()`.

**Cause.** A statement's digest covers whole rows, so an added column changes it, and the replay dropped it.

**Fix.** The leader replays the transaction at `COMMIT_PREPARED` anyway. It now logs the sum of the new digests in that entry, and every replay compares it.
Entries of 0.4 have none.

**Test.** `tests/unit/backup/migrated_commit_test.cc`. `tests/cluster/test_prepared_migrations.py` shows that healthy placements agree.
