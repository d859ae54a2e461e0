# A flipped bit in a backup record's version is reported as another format

**Found by** CI, once: `test_damaged_or_incomplete_backup_is_refused_with_the_cause` flips the middle byte of a metadata file, whose size
varies. It had passed in every local run.

**Symptom.** `backup verify` refused the file with `has backup format version 65538, expected 2`, which sends an operator to look for
another release instead of another copy.

**Cause.** No checksum covers a record's version. Flipping every second byte of one metadata file gave this message for 24 of 718.

**Fix.** One writer makes a file, so another version in a later record is damage. For the first record the error names both causes.
Putting the version under the checksum would need a new format, and would make a newer release's file look damaged.

**Test.** `EveryFlippedBitIsDamageOrEndsTheFileAtItsLastRecord` now checks the message for every bit. It fails without the fix.
