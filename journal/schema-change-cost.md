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

Rejected: a trigger for each foreign key, so that a new key would not send its parent's whole trigger again. SQLite fires the newest trigger first, and PostgreSQL the oldest.
