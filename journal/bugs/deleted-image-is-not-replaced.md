# D73: a backup whose image had vanished reported itself complete

**Found by** a model that deleted one image. `wait_for_backup` succeeded, and the restore failed with `XX001`. Earlier log and metadata segments had the same fault.

**Cause.** Each node checked only the file that it was appending to.

**Fix.** Nodes list their files in an inventory before they report them. Coordinators compare the inventories, and all that they have seen, with the directory, periodically and for each
`wait_for_backup`. After two failed checks they begin a backup that raises `min_intact_backup_id`, and no point is restorable until it is complete.

**Rejected by reasoning.** A check by each writer misses the files of restarted and removed nodes. Planning a restore periodically reads every record header of a week.

**Cost.** One more synced append for each image and segment. One lost file costs a whole backup. Files that a release wrote have no inventory, so their loss is noticed only by a coordinator that has seen them.

**Tests.** `test_backup_status.py::test_backup_that_lost_an_earlier_file_is_replaced` and `test_status_claims_no_restorable_point_until_a_lost_image_is_replaced`.
