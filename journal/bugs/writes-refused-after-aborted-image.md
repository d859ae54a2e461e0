# A write got `53100` just after a backup image was aborted for space (open)

**Found** by `test_a_backup_image_ends_before_its_old_pages_fill_the_disk`, once, while simulator seeds used all cores. Twelve repetitions
beside builds passed.

The image was aborted as intended. About 0.3 s later an `UPDATE` was refused with "the log of the shard's leader cannot be trimmed". The
guess is that the checkpoint had not yet used the freed space. No fix was tried, and the test is unchanged, so it can fail again on a starved machine.
