# H59: a type change of a reference table deadlocked with its writers

**Found by** a model that tested schema changes independently.

**Symptom.** `ALTER COLUMN ... TYPE` on a reference table that another one references got `40P01` at each attempt beside single-row writes.

**Cause.** The copy locked only its table. It renumbers the foreign keys to that table, so the commit asked for their tables later, behind a writer that had requested both.

**Fix.** The copy requests the schema locks of all related tables at once. Their schema changes now wait from that statement on, instead of from the commit.

**Test.** `test_type_change_of_a_referenced_table_does_not_deadlock_with_its_writers`.
