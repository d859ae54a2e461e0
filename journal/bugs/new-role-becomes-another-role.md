# C1: A role that a transaction created turns into another session's role

**Found by** a model that tested clients independently.

**How it showed.** After `BEGIN; CREATE ROLE restricted; SET ROLE restricted` and a concurrent `CREATE ROLE
administrator SUPERUSER`, the first session was `administrator`.

**Cause.** A replay gave the new role another id, while the session and the later edits kept the old one.

**Fix.** `CREATE ROLE` in a transaction block reserves its id in the published catalog at once. Sequences already did
that at their first use. Constraint modes are renumbered, and a distribution call by OID is covered by [the comparison
of a replay's effect](commit-resolves-names-again.md).

**Cost.** One more metadata commit and one more replay for each such statement. A replay no longer hashes passwords
again.

**Test.** `test_a_new_role_keeps_its_id` in `tests/cluster/test_concurrent_migrations.py`.
