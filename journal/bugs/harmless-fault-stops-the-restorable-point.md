# A lost metadata segment or a damaged `identity` stopped the restorable point

**Found by** a model that reviewed the [fix of D73](deleted-image-is-not-replaced.md), which had caused it. It deleted one of three coordinators' metadata segments, or damaged
`identity` for 9 s. No point was restorable until every shard had a new image, and a restore had 0 of the 117 rows written afterwards.

**Cause.** Every `XX001` of the inventory check raised `min_intact_backup_id`, which discards all images.

**Fix.** Only a lost image or log segment raises it. Each metadata segment begins with the whole content, so no later point needs an earlier one. Its loss begins a new backup, and is
checked only in the latest backup: otherwise each check would begin another. `wait_for_backup` then waits for the new backup. A damaged `identity` is only reported.

**A related fault.** Retention counted a backup that had lost an image as complete, and removed the last intact one before it. It now checks the inventories, and keeps that one.
Waiting for a backup at `min_intact_backup_id` was rejected by reasoning: a backup can complete before the loss is noticed, and nothing could free a full directory meanwhile.

**Cost.** Retention lists one backup's files, and may keep more than `retained_count` backups until an intact one completes.

**A point without metadata.** If all copies of a point's metadata were deleted while `restorable_until` stood still at it, the status still showed it, although `verify` and the restore refused it. Each check now
also looks for this coordinator's segment of that point. If that is gone, it reads the archive as a restore does, and `restorable_until` is NULL unless another copy has the point. The cost is that read in each check, until the point advances.

**Tests.** In `test_backup_status.py`: `test_lost_metadata_segment_does_not_stop_the_restorable_point`, `test_restorable_point_is_withdrawn_with_the_last_copy_of_its_metadata`,
`test_damaged_identity_file_begins_no_backup` and `test_retention_keeps_the_last_intact_backup`.
