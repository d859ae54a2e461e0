# W25: after a `tzdata` update, shards and unique indexes followed different rules

Found by two models that tested the project's assumptions and its known limits independently.

**Symptom.** After a zone's file was replaced on all machines, one query gave two local hours for equal timestamps. A unique index on a local date
admitted duplicates under the new rules, also after a restart.

**Cause.** Each process kept the rules that it had first loaded. An index stores the rules of its creation.

**Fix.** A lookup checks the file again after 1 ms, so nodes with equal files give equal answers. Reading all zones at start was rejected: one
restart after an unattended update would split the answers again. The primary's `DefinitionRefresher` compiles the expressions that may depend on such rules every
5 s. If the text differs, it renames a column and renames it back in one transaction, which rebuilds the index through the ordinary online path.

**Remains.** Until that rebuild ends, a unique index enforces the old rules. If the rows have duplicates under the new ones, it keeps doing so, and the
primary logs them: no rebuild can succeed until an operator removes one.

**Tests.** `tests/cluster/test_time_zone_files.py`.

**Expected to fail.** `test_unique_index_with_duplicates_under_new_rules_admits_no_more` in
`tests/cluster/test_time_zone_files.py`.
