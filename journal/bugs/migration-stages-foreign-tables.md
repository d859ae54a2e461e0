# Concurrent migrations took the constraints from each other's new tables

A tester, a model, saw a passing `XX000: no such table` after `create_distributed_table`, beside migrations in other databases. A log of each catalog version showed one job holding another transaction's staged tables.

Two transactions that create tables draw the same ids at first, and the later one gets others when it is rebased. If that happened while a statement was being admitted, the statement's old ids named the other transaction's staged tables.
The private catalog lacked those, so they were staged as dropped tables, which have no constraints. Until that job ended, shards skipped their foreign keys and checks, also after their own transaction had committed, and missed their later schema changes.
So the bug could store rows that violate a constraint. The release e8f966f has it too.

Staging now ignores ids that the private catalog lacks. The statement is compiled again anyway.

Wrong guesses: a stale entry in the cache of empty shards, a reused group id, and a deferred migration.

Test: `test_concurrent_migrations_stage_only_their_own_tables`. It failed 4 of 4 runs without the fix.
