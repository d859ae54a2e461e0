# A subscription stopped at two valid changes

The [combined test](../combined-feature-test.md#finds) found both. `test_subscription_changes.py` has each, as `shifted_keys` and `nullable_distribution_column`.

- `UPDATE parents SET id = id - 1` is valid under `NO ACTION` if another row takes over each referenced key. Each change of a key is a statement of its own here, so the first gets `23503`.
- Under `REPLICA IDENTITY FULL`, an update of a table with a global primary key and a nullable distribution column gets `55000`, "needs a primary key".

[Checks at the commit](subscription-repeats-referential-actions.md) fixed the first. In the second, the worker had demanded `NOT NULL` of the distribution column that a global key appends.
