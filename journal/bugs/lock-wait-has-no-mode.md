# pg_locks had no mode for a wait for a table

**Found by** a model that tested clients independently.

**How it showed.** The row of a waiting `DROP TABLE` had a NULL `mode`. PostgreSQL has `AccessExclusiveLock`.

**Cause.** Kintsugi's table locks have other modes, and the wait-for graph did not say what a statement was.

**Fix.** Each statement in the graph has the mode that PostgreSQL would request (`lock_modes.h`). A `COMMIT` has the strongest of its transaction's schema changes.

**Cost.** None measured.

**Test.** `test_wait_for_a_table_has_the_mode_of_postgres` in `tests/cluster/test_lock_wait_views.py`.
