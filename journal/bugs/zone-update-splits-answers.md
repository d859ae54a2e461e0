# W25: after a `tzdata` update, shards and unique indexes followed different rules

Found by two models that tested the project's assumptions and its known limits independently.

**Symptom.** After a zone's file was replaced on all machines, one query gave two local hours for equal timestamps. A unique index on a local date
admitted duplicates under the new rules, also after a restart.

**Cause.** Each process kept the rules that it had first loaded. An index stores the rules of its creation.

**Fix.** A lookup checks the file again after 1 ms, so nodes with equal files give equal answers. Reading all zones at start was rejected: one
restart after an unattended update would split the answers again. The primary's `DefinitionRefresher` compiles the expressions that may depend on such rules every
5 s. If the text differs, it renames a column and renames it back in one transaction, which rebuilds the index through the ordinary online path.

Until that rebuild ended, a unique index still enforced the old rules, and for good if its rows had duplicates under the new ones. A plan now lists the zones of the
unique indexes to which it may add entries (`sql/index_zones.h`), and each run fails with `55000` if the machine's rules differ from the stored ones. It is not `40001`, because
clients would retry that without end if duplicates prevent the rebuild.

**Cost.** Such a table takes no inserts from the update of its zone until the rebuild ends, or until an operator has deleted the duplicates.

**Tests.** `tests/cluster/test_time_zone_files.py`. The test of the rebuild now also waits through `55000`. The finder's script inserts
right after a restart, so it passes only if the rebuild comes first, and otherwise gets that refusal and stores nothing.

**A wrong guess.** The known issues said that checks and indexes keep the old rules after an update. An expected-failure test of that passed: a check uses
the current rules at once, and so does a query on an indexed expression (`test_checks_and_reads_follow_new_rules_that_old_rows_violate`). Only
[definitions of 0.3](definitions-of-an-earlier-version.md) keep their meaning until they are rebuilt.
