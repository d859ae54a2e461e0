# A cascade from a reference table commits orphans

**Found by** a model that tested clients independently.

**How it showed.** `ON UPDATE CASCADE` stored a key that the child's type had rounded, and a row that violated a second
cascading foreign key.

**Cause.** The new keys were not published yet, so the child's triggers skipped the checks of all cascading keys during
the cascade.

**Fix.** No check is skipped. A cascade that writes keys carries the uncommitted reference rows, as a mixed
transaction's does. If another cascade can change the same columns, a failed check is repeated after the queued actions,
and only if a child still has that key.

**Cost.** Such a cascade sends the transaction's reference changes to each shard that has referencing rows.

**Test.** `rounded_key`, `other_cascading_key` and `child_changes_twice` in `tests/cluster/test_reference_cascades.py`.
