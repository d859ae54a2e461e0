# Lost metadata held more schema changes or columns than a generation skipped

**How it showed.** A generation skipped 256 schema versions of each group, and 32 column ids of each table. After 256 lost changes a shard was at a version
that the new history also used, or beyond it, so it kept the lost schema. A model that tested independently also lost one `ALTER TABLE` with 40 columns. The next `ADD COLUMN`
reused an id, failed with `duplicate column name`, and stopped every table of the shard.

| option | result |
|---|---|
| Larger skips | They only move the limit. Column ids end at 1,600, and each skipped version was an entry in the history. Not built. |
| Ask the shards for their versions and columns | A generation would depend on every shard. Not built. |
| Let `ADD COLUMN` rename an existing column | It would also hide the reuse of a rolled-back staged column, which the simulator must catch. Not built. |
| Put the generation in the version, and rename what is unknown | Chosen. |

**Fix.** A group's first version of a generation is the catalog's, whose high bits are the generation. A history is therefore sorted but not consecutive, and a shard
has applied a lost change exactly if the history lacks its version. Histories of 0.5 keep their marked empty changes.

The reversal renames unknown columns and tables to names that no step uses, so their ids can be used again. That takes constant time, and keeps the values. SQLite allows 2,000 columns, so a table
with over 400 unknown ones is rebuilt without them. A restored catalog's generation now stays ahead of the cluster's by a constant; before, a generation that was lost as a whole repeated its versions.

**What remains.** Shard ids still skip 65,536 values, so lost entries that created more shards than that are not covered. A shard that 0.5 has already reverted keeps its unknown columns under their old names.

**Tests.** In `test_lost_schema_changes.py`: `test_new_columns_do_not_have_the_values_of_lost_ones` and `test_a_shard_undoes_hundreds_of_lost_schema_changes`. `SchemaReversalTest.UnknownTableIsKeptApartFromANewOneWithItsId`.
