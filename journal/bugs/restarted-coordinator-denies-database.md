# A restarted coordinator denied that a new database exists

**Found by** a tester (a model), as a `3D000` just after a restart.

**Cause.** A superuser may log in without a lease, and the database was looked up in that old catalog. It shows only once the log has been compacted: before that, a coordinator starts without roles, and waits.

**Fix.** Such a login waits for the lease if the catalog lacks its database.

**Test.** `test_restarted_coordinator_does_not_deny_a_new_database` in `test_second_database.py`.
