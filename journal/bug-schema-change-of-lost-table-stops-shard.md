# `ADD COLUMN` on a table with a lost conversion stops its shard (open)

**Found by:** a model that tested or reviewed the fixes independently.

**How it shows.** `TRUNCATE` and `DROP TABLE` then do not help. As after any failed schema step, `is_available` stays true.

**Cause.** By reading: the step in `schema_steps.cc` needs a table that the reversal has renamed.

**Status.** No fix is merged.

**Test.** None yet.
