# W57, W59: constraints were checked too early, too late, or against truncated rows

Testers, which were models, found these by comparing with PostgreSQL 15.

| symptom | cause | fix |
|---|---|---|
| A deferred foreign key failed at `COMMIT` for child rows that the transaction had truncated. | `TRUNCATE` removes rows only at the commit, or when a later statement uses the table. | Deferred checks skip a child with a pending truncation. They are kept, so `ROLLBACK TO` brings them back. |
| A violated constraint on a table that the transaction had created, filled and distributed failed only at `COMMIT`. | The statement's validation looked for the table's stored location among the published tables. | It looks among the staged ones too. |
| A cascade from a reference table gave `23503` where PostgreSQL deletes the rows. | PostgreSQL runs actions breadth first. All removals of reference keys were queued on the shard at depth one. | A removal passes through the shard's queue once for each cascade between reference tables that led to it. |
| `XX000` if the child's first column was dropped while a reference delete waited. | The empty `INSERT` that queues the actions named that column. | It names a column of the foreign key, which the delete's lock protects. |

A removal's depth is that of the shortest chain of cascading keys. One removal merges all keys of a constraint, so keys that a self-referencing reference table loses at several depths share the lowest. That can change only whether a `NO ACTION` key on a second path is
reported; the rows stay consistent.

Tests: `test_constraint_timing.py`, and `test_cascade_survives_the_drop_of_the_first_column`.
