# The cost of a schema change

**Problem.** `bench/compare/schema_load.py` creates 185 tables, 769 indexes and 491 foreign keys in 1,630 statements. Version 0.5.0 took 157 CPU seconds on three coordinators and six workers, and
PostgreSQL 2.2. All figures are from a 32-core virtual machine that other builds shared.

| profile of 0.5.0, during the foreign keys | change |
|---|---|
| 75% was the dry run. It compiled the triggers of all tables within two foreign keys, which is all of them once they reference one table. | It gets only the changed tables and keys. A neighbour is migrated only if its part of the triggers renders differently. |
| The check of the shards' memory parsed each changed table again. | An upper bound comes first. |
| A statement copied the catalog about ten times, and `COMMIT` replayed it for each lock. | Versions share unchanged definitions (`catalog::SharedList`), and index them on first use. `COMMIT` uses the statement's result unless the catalog has changed. |
| Each command logged the whole catalog. | It carries a `CatalogDelta`. |

Together they gave 33 and 39 s. They were not measured separately. The guess that this would be enough was wrong: about 12% of the rest was schema code.

Most of the rest is wake-ups. A statement takes about five Raft entries for its locks and its commit, and each entry and each report of progress wakes all 24 SQL threads.

**Failed attempt** (commit 1a8ad3ca, without its test). A change whose PostgreSQL lock mode admits readers took no lock on unwritten tables, and published in one command that checked for other holders. Progress woke only waiting threads.
That took 18 to 19 s in three runs, beside PostgreSQL's 2.3 to 3.0. But a `REPEATABLE READ` transaction that had read the table then got `40001`, because its snapshot's definition must equal the current one. It was not kept.

Rejected: a trigger for each foreign key, so that a new key would not send its parent's whole trigger again. SQLite fires the newest trigger first, and PostgreSQL the oldest.
