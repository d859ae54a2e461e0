# A subscription dropped an update to an equal value, and stopped at a table without a key

**Found by** a tester (a model).

- In a table distributed by a `citext` column, `SET email = lower(email)` was dropped silently. No `UPDATE` may assign that column, so the worker put its new value into the condition,
  and moved the row only if nothing matched. An equal value matched. The condition now also compares the two values' text, unless the type has one text for each value.
- A table without a key, under `REPLICA IDENTITY FULL` as the guide says, stopped the subscription at its first update or delete. The worker now matches all old values in that way.
  No condition selects one of several equal rows, so it deletes them all and inserts the others again.

**Cost.** Without a key, a change scans the table unless an index fits, and an update rewrites the row's duplicates.

**Tests.** The cases `equal_distribution_value` and `no_key_*` of `test_subscription_changes.py`.
