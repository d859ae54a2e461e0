# W9: Converting a foreign key's column beside a delete leaves an orphan

**Found by** a model that tested schema changes independently.

**How it showed.** `ALTER depot_id TYPE bigint USING depot_id + 100` had validated its rows when another session deleted
the depot that the new values reference. Both succeeded.

**Cause.** `GetLockSet` took a parent's schema lock only for a new key, although a conversion validates the key again.

**Fix.** A converted table's parents and children are locked too. That also orders conversions of both sides, and a
conversion against a `TRUNCATE` or a rebuild of the other side, which would drop its guard triggers.

**Test.** `test_a_reference_delete_waits_for_the_conversion_of_a_foreign_key` in
`tests/cluster/test_concurrent_migrations.py`.
