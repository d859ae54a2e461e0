# A lost page of a GIN index was not rebuilt

**Found by** a model that tested the recovery of pages.

**Symptom.** If no placement had an intact copy of the page, searches that needed it failed with `XX001` until the index was dropped and created again. `REINDEX` refuses every local index.

**Cause.** The postings are a SQLite table, and [the recovery of pages](damaged-page-blocks-repair.md) took every table for rows that have no other source.

**Fix.** It treats a posting table as an index: it empties the tree, and runs SQLite's `REINDEX` on the partial index whose predicate notes each row's tokens. No operator is needed, as for a B-tree.

**Cost.** The shard pauses for that build. As with a B-tree, nothing is rebuilt if a table of the shard has lost a page too, or if an earlier release has already copied the page as a marker.

**Test.** `test_a_lost_page_of_a_gin_index_is_rebuilt` in `tests/cluster/test_page_recovery.py`, which was expected to fail.
