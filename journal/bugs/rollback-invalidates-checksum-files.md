# A rollback to 0.4.0 made the next upgrade mark healthy placements as damaged

**Found by** a model that tested this version's fixes independently. It came with the checksum files, and was never released.

**Symptom.** After an upgrade, a rollback to 0.4.0 with writes, and a second upgrade, all four placements got `XX001`, and queries got `40001`.

**Cause.** Version 0.4.0 rewrites pages without updating `<shard_id>.db-checksums`, and nothing kept it from opening the directory.

**Fix.** The statement log's format version is 3, and every start syncs such a batch before it opens a shard. A 0.4.0 worker exits with
`has format version 3, expected 1 to 2`. In a run with that binary, no file of the worker changed, and 0.5.0 then served all rows. The finder's
script now stops at its rollback, and its control passes.

Raising the constant alone would not have worked: a batch copied its version from its predecessor, so an existing log kept its first version.

**Cost.** A rollback needs a copy of the directories from before the upgrade. The change does not stop a 0.4.0 coordinator.

**Test.** `test_first_start_raises_the_format_version_of_the_log` in `tests/cluster/test_upgrade.py`. It reads the version, since the tests
have no 0.4.0 binary.
