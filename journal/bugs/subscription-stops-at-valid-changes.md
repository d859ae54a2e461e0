# A subscription stops at two valid changes (open)

The [combined test](../combined-feature-test.md#finds) found both. `test_a_subscription_applies_a_valid_change` has each.

- `UPDATE parents SET id = id - 1` is valid under `NO ACTION` if another row takes over each referenced key. Each change of a key is a statement of its own here, so the first gets `23503`.
- Under `REPLICA IDENTITY FULL`, an update of a table with a global primary key and a nullable distribution column gets `55000`, "needs a primary key".
