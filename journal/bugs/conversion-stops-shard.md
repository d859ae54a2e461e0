# D5: A column conversion that passed validation stops its shard for good

**Found by** a model that tested schema changes independently.

**How it showed.** With `extra_float_digits = 0`, or a later statement in another time zone, `ALTER COLUMN TYPE`
committed, and then failed on the shard. No table of that shard answered again, even after `DROP TABLE`.

**Cause.** Validation ran in the context of the transaction's last schema change, and the migration in none. A failed
step stayed in the group's history.

**Fix.** Each validation has its own context: none for conversions and index keys, and that of its statement for a
`CHECK`. A table that needs UTC for a conversion and another zone for a `CHECK` is copied. A conversion that would print
floating-point values with `extra_float_digits` below 1 gets `0A000` if the table has rows. For a shard that is already
stopped, `JoinMigrations` omits an index that a later version drops, and the row copies of a table that one drops or
truncates. The failed step was never logged, so the shard then serves its other tables whole. The fault's message names
the step.

**Cost.** Recovery from a failed conversion or primary key empties that table on all shards: see docs/recovery.md.

**Test.** The `test_a_conversion_` tests in `tests/cluster/test_migration_validation.py`;
`tests/unit/replication/migration_script_test.cc`.
