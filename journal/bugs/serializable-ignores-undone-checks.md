# `SERIALIZABLE` ignored what an undone foreign key check had read

**Found by** a tester (a model), as write skew. A transaction learned from a caught `23503` that a parent was missing, and committed after another had inserted it.
A check that succeeds and is rolled back has the same effect.

**Cause.** The read set had only scans. A check is protected by its write's row locks, which a rollback to a savepoint releases.

**Fix.** The read set records the tables and distribution keys of each write's checks, and a rollback makes those since its savepoint reads.

**Cost.** After such a rollback, any write of the other table under those keys gives `40001`. For a plain or reference table, that is any write.
After an undone removal of a reference key that shards reference, the transaction's next query gets `0A000`.

**Not covered.** A caught `23505` is no read, as in PostgreSQL 15. Nor is a failed `SET CONSTRAINTS` for a write before the savepoint.

**Test.** `test_undone_check_is_a_serializable_read` in `test_foreign_key_locks.py`.
