# A committing migration reverted `set_placement_count`

Simulator seed 137 ended with `57014`: the call saw its own count, and then the previous one. A migration that changes shards stores its resulting catalog in its job, and publishes that
after the decision. `set_placement_count` changed only the published catalog, so the stored one brought the old count back. With `wait => false`, a group could have returned to two placements unnoticed.

The first guess was two overlapping calls of the workload, but the trace had only one. The command now changes the stored catalogs too. Copying the counts at the
publication instead would have overridden a restore that sets them in the same transaction.

Test: `PlacementCountTest.ChangesTheCatalogOfACommittingMigrationToo`.
