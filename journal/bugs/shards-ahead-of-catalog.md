# D47: shards ahead of the catalog refused everything, then answered wrongly

Found by a model that followed the other testers' leads independently. The cause and the generation are described in [D45](lost-voter-keeps-other-history.md).

A generation appended 256 empty schema changes to each group, and skipped OIDs and column ids, so that no new column or table met a lost one. At first the shard kept the physical effect of the lost change, and enforced a constraint that the catalog lacked.

**Fix.** The skipped versions are marked. A leader at such a version builds the catalog's schema in memory, compares it with its file (`PlanSchemaReversal`), and logs the difference with its next migration. It restores triggers, indexes and primary keys, and drops unknown tables. A table with a converted or missing column is renamed, and a dropped one stays absent, so neither is served with wrong or no rows. `TRUNCATE` and `DROP TABLE` accept both.

Rows that contradict the restored catalog are [a later fix](lost-widening-serves-invalid-values.md).

**After the fix.** A model that tried to break it lost a migration that had copied a table to a new OID. The reversal dropped that unknown table, and with it the only copy of the older rows. Unknown tables are now renamed, at the cost of their space (`SchemaReversalTest.UnknownTableIsKept`). So is a table whose rows violate the restored primary key, which had stopped its whole shard (`test_a_restored_primary_key_that_rows_violate_does_not_stop_the_shard`).

**A restored index** that failed on the rows, by a duplicate or in its expression, stopped every table of the shard (the same model). The leader now logs an empty placeholder index in its place,
and [suspends](lost-widening-serves-invalid-values.md) the table for as long as it has one. Skipping the step would have needed other state to keep a table without its unique key from being served.

Those fixed numbers were [a bug of their own](fixed-skips-after-lost-metadata.md).

**Tests.** In `test_lost_schema_changes.py`: `test_a_shard_undoes_lost_schema_changes` and `test_a_restored_index_that_fails_on_the_rows_does_not_stop_the_shard`.
In `test_metadata_loss.py`: `test_lost_schema_changes_and_reference_writes_have_no_later_effect`.
