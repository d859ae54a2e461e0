# H67: `statement_timeout` started again after a wait for a migration

**Found by** a model that compared clients' behaviour with PostgreSQL. With a timeout of 5 s, an `UPDATE` waited 4 s for a migration and then 4 s for a row.

**Cause.** Each attempt to run a statement started a timer with the whole timeout. So did its other steps: the wait for a lease, the compilation, and sending its rows.

**Fix.** The session records when the client's statement began, and every timer gets the rest. Each statement of a simple query has its own timeout, and so has the commit that follows the last one.

**Cost.** One read of the loop's clock for each message.

**Tests.** `test_statement_timeout_includes_the_wait_for_a_migration` and `test_each_statement_of_a_query_has_its_own_timeout` in `tests/cluster/test_lock_waits.py`.
