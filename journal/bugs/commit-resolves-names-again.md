# D7: COMMIT applies statements to objects that they never named

**Found by** a model that tested schema changes independently, and two that tested clients and the cluster's promises.

**How it showed.** `BEGIN; DROP TABLE IF EXISTS imports` was skipped, another session created and filled `imports`, and
`COMMIT` dropped it. After a swap of names, `DROP`, `TRUNCATE` and `GRANT` hit the other table.

**Cause.** A transaction keeps its statements, and replays them on each newer catalog. Nothing compared a replay with
what the client had seen.

**Fix.** `ReplayEdits` also replays the statements on their previous base, with the new base's id counters, and compares
the two results field by field (`catalog_diff.cc`). Each change of the new replay must be one of the old, each change of
the old must hold in the new result, and the effects on rows must be equal. Otherwise it gives `40001`. That covers `IF
EXISTS`, `CASCADE`, `ON ALL TABLES` and `*` alike. A statement outside a transaction block is exempt, since it has
returned nothing yet. Until a table is staged, the choice among default co-location groups is ignored.

A lock at each statement was rejected: it covers neither absent names nor roles, and takes locks in no order.

**Cost.** A new `40001`, where PostgreSQL would have made the other session wait. A replay after another session's
schema change runs twice.

**Test.** `test_a_replay_with_another_effect_fails` and `test_a_replay_with_the_same_effect_commits` in
`tests/cluster/test_concurrent_migrations.py`.
