# A zone file that was briefly wrong stayed in use for good

**Found by** a model that tested the operator's tools. `cp .../Asia/Tokyo /etc/localtime` wrote through the link into `Europe/Berlin`, and the cluster adopted that. Putting the right file back changed nothing.

**Cause.** `AdoptZoneFiles` skipped every set of files that it had adopted before, so that primaries with different files do not alternate.

**Fix.** A known set whose release is not older is adopted again if the machine has changed back to it: the primary has seen a file being written, or it supplied the last adopted set and now has another.
The second rule covers a correction while the node was stopped. For it, `source_ids` also gets a hash of the supplier's name, which earlier versions ignore.

**Rejected without a run.** Hashing the files' inodes and times into the id: a new primary with former files of the same release would then undo an update.

**Remaining.** After a failover, a primary whose files never changed cannot tell a wrong file on its predecessor from an update. The rules are corrected once the supplier is the primary again, or a file is written on the new primary.

**Tests.** `test_a_zone_file_that_is_changed_back_is_adopted`, `test_another_primary_adopts_former_files_only_if_they_are_written_again`.
