# A schema change of a lost table stopped its shard

Found by a model that tested the operator's tools independently.

**How it showed.** After a [lost conversion or drop](shards-ahead-of-catalog.md), `ADD COLUMN` on that table stopped every table of the shard for good.

**Cause.** Only drops tolerated the absent table. Any other step failed the migration.

**Fix.** The steps of a table are skipped while only `lost_t<OID>` exists, and a lost drop leaves an empty table of that name. An index build fails with `42P01` before it logs anything; the first attempt missed that path, and the second reported the error as a fault of the placement, so `CREATE INDEX` hung.

**Test.** `test_lost_schema_changes.py::test_a_change_of_a_lost_table_does_not_stop_its_shard`.
