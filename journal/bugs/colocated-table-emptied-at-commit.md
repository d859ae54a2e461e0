# D8: COMMIT empties a table whose colocate_with partner was renamed

**Found by** a model that tested schema changes independently.

**How it showed.** A transaction distributed and used a table. Another session gave the partner's name to a table of
another group. `COMMIT` succeeded with 0 rows.

**Cause.** The replay chose the other group, so the migration dropped the staged table and created an empty one.

**Fix.** It gives `40001`, by [the comparison of a replay's effect](commit-resolves-names-again.md), which includes
the partner's id and a staged table's group.

**Test.** `test_a_table_keeps_its_rows_when_its_colocation_partner_is_replaced` in
`tests/cluster/test_concurrent_migrations.py`.
