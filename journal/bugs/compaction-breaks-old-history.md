# Compaction broke a schema history of version 0.3

**Found by** a model that tested this version's fixes independently. It was never released.

**How it showed.** After two `TRUNCATE`s on 0.3.0, an upgrade and 20 schema changes, every table of the group failed with `no such trigger`.

**Cause.** Compaction removes the creation of a trigger that is dropped later. The drops of 0.3 lack `IF EXISTS`.

**Fix.** Every `DROP_TRIGGER` step tolerates an absent trigger, whatever its SQL says.

**Test.** `SchemaStepsTest.LegacyDropToleratesAbsentTrigger`.
