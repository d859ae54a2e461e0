# W12: A reference table's CHECK is validated in the year 2000, and in UTC

**Found by** a model that tested schema changes independently.

**How it showed.** `ADD CHECK (opened_at <= now())` refused a row of 2020, and the opposite check accepted it.

**Cause.** `ValidateLocally` set no statement context.

**Fix.** Validations on the coordinator get [the same context](conversion-stops-shard.md) as those on shards.

**Test.** The script `check_with_clock_and_time_zone` in `tests/cluster/test_migration_validation.py`.
