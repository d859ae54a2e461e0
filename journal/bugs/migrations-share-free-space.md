# Migrations count on the same free space, and fill the disk

**Found by:** a model that tested the limits independently, and `test_a_change_that_does_not_fit_is_refused[staged_indexes]` under load.

**How it showed.** On volumes of 400 MiB, four conversions to 160 MB each committed, in turn or at once. So did 300 indexes on 400
unwritten shards. Placements became faulty, and the disk stayed full.

| cause | fix |
|---|---|
| The check compared each change with the last reported free space. | The estimate travels with the change, and each worker reserves it until its placement has migrated. The check counts the reported reservations and all later ones, and is repeated with the catalog that the change replaces. |
| A bound from a shard's reported size replaced the scan, but a report lacks the latest load. This reproduces the test's failure in one run of three. | The bound uses the size that the leader gives now. Only a shard that does not answer within 2 s counts with its report. |
| An unwritten shard takes its whole schema at its first write. | That write gets `53100` unless the schema fits. |
| The root pages of new tables and empty indexes on written shards were not counted. | They are checked before the commit, and reserved from 16 for each shard on. The first check omitted the unapplied pages of other groups, with which a tester filled the disk. |
| The spill file returned no space while it held any page, and the checkpoints of its last pages waited for that space. This remained after the first three fixes: 112 MB of spill file beside 2 MB of free space. | On a nearly full disk, holes are punched for its unused slots. |
| Spilled pages could take the log's last bytes. | They leave a sixteenth of `min_free_disk_bytes`. |

A migration that still finds no space is [reverted and retried](simulated-placement-faults.md).

Rejected: reserving the schema's pages on unwritten shards. They may never migrate, so each `CREATE` and `DROP` would add to the reservation for good.

**Cost.** One more request to each shard. A running migration counts twice, so a nearly full worker refuses writes earlier, and a
change waits up to 3 s for other reservations before it gets `53100`. Shards publish a new index without waiting for a request.

**What remains.** Root pages count only on shards whose size has been reported, about a second after their first write. Unreserved ones are inferred from that size, so the rows of an idle shard hide them. A follower whose disk
something else has filled fails its replay, and is replaced.

**Tests.** `test_conversions_do_not_share_the_free_space`, `test_a_schema_that_does_not_fit_on_unwritten_shards_fails_their_first_write`,
`test_empty_indexes_that_do_not_fit_on_written_shards_are_refused`, the case `unreported_load`, and `PagePoolTest`.
