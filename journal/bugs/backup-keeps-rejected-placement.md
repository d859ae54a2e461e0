# D76: after placements had differed, the backup kept the rejected one, and a copy could overwrite the right one

**Found by** a model that followed the runbook "Placements differ". A restore returned the rejected rows, or failed with `XX001`. In the other case, the right file was gone.

**Cause.** Nothing recorded what `verify_placements()` had found. So a new leader continued the chain of its predecessor's image, and a copy replaced a file without keeping it.

**Fix.** The verdict is in the metadata (`disputed_until_epoch`) until all placements agree. Meanwhile each leader starts its chain anew, and replaced or removed files are quarantined.
A handover logs no entry, so two placements can have images of the same entry: the later leader's counts.

**Rejected by reasoning.** A new image whenever a placement is marked as damaged would open a gap in the backup for every ordinary disk fault.

**Cost.** Until the next agreeing verification, each change of leader costs an image, and the time of that image cannot be restored. A difference that no verification has seen is not protected.
The right rows of a quarantined file must be written again by hand.

**Tests.** `test_disputed_placements.py`.

**Review.** A model that had not written it looked for a proof of what remains, and found none: it is open, without an attempt. Two active placements can be compared before a call removes one of them, for one more read of each.
An inactive one has another log position, so it cannot be compared, but its file could be kept while there is space.

**Second fix.** An operator's call is only one of the ways in which a file goes: a drain, a rebalance and a failover with a copy do the same. So a worker now keeps every intact file that a copy replaces, or whose placement moves, as
`<shard_id>-<number>.replaced` (`ReplacedFiles`). That needs no other worker, and reads nothing. The files of dropped tables and of split shards go at once, unless the worker was down then.
It is a hard link: a rename before the installation would have left the shard without a file after a crash between the two. Files of earlier versions, the only known source of such differences, are now [compared automatically](reverted-page-is-served.md).

**Tried and dropped: comparing before the operator's call.** We ran a verification at the start of `deactivate_placement` and of a targeted `repair_placement`. For a shard of 300,000 rows of 800 bytes, three times each on a loaded machine,
the deactivation took 1.7 to 2.6 s instead of 0.03 to 0.04 s, and the move 1.5 to 1.8 s instead of 1.0 to 1.4 s. The wait grows with the shard, and an operator often deactivates a placement because its disk is slow. A timeout would skip the comparison of just the large shards.

**Its cost.** The kept files take up to an eighth of the available space for 7 days, and hold rows that have since been deleted. A copy that needs the last ninth of a worker's space waits until they expire or are deleted.

A reviewer, a model, found that a file which had never been opened was kept with the size 0, also on a full disk. Such a file is now deleted.

**Its tests.** `test_replaced_files.py` and `ReplacedFilesTest`.

**Left.** The wrong rows are served after such a copy, and nothing says that the kept file differs. On a nearly full disk, or after 7 days, that file is gone.
`test_a_copy_does_not_spread_the_wrong_rows` is expected to fail.
