# A restore to a time just before a schema change fails with XX001

**Found by:** the simulator, as `no progress` in seed 1212127 at 64b3a8f.

**How it showed.** `restore_cluster` failed for good with `a replayed statement has effect digest ...`. Other times restored.

**Cause.** A transaction was decided before the restored time. Its participant applied a later schema change first, and
logged `COMMIT_PREPARED` with [the digest](migrated-commit-not-compared.md) of the migrated rows. The restore left out
the migration, rightly kept the commit, and compared rows of the old schema with that digest. 0.4.0 has no such digest.

**Fix.** After an excluded migration, a restore ignores that digest. If no migration was applied since the `PREPARE`, the digests of that entry are compared.

**Test.** `ShardBuilderTest.KeepsACommitThatPassedAnExcludedMigration`.
