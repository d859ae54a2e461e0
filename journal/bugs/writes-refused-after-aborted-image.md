# A write got `53100` just after a backup image was aborted for space

**Found** by `test_a_backup_image_ends_before_its_old_pages_fill_the_disk`. The wrong guess was a starved machine, since twelve unpinned
repetitions passed. With 16 runs at once on two cores each, 12 of 20 failed, against 0 of 12 on 0.5.0.

**Cause.** [Paced deletion](../paced-deletion.md) queued and synced the file of old pages before it looked at the free space. The test's small volume also
did not answer `fstatvfs`, so the pacing saw the real disk.

**Fix.** A file is freed at once if the disk has no spare space, and the test's volume answers `fstatvfs`.
