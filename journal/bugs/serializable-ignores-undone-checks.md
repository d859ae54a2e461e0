# `SERIALIZABLE` ignored what an undone foreign key check had read

**Found by** a tester (a model), as write skew. A transaction learned from a caught `23503` that a parent was missing, and committed after another had inserted it.
A check that succeeds and is rolled back has the same effect.

**Cause.** The read set had only scans. A check is protected by its write's row locks, which a rollback to a savepoint releases.

**Fix.** The read set records the tables and distribution keys of each write's checks, and a rollback makes those since its savepoint reads.

**Cost.** After such a rollback, any write of the other table under those keys gives `40001`. For a plain or reference table, that is any write.
After an undone removal of a reference key that shards reference, the transaction's next query gets `0A000`.

## Unique keys and `SET CONSTRAINTS`

The first fix left out a caught `23505`, which PostgreSQL 15 also ignores, and a failed `SET CONSTRAINTS` for a write before the savepoint. Both allowed the same write skew.

A write step now lists the unique values that it checks, and a rollback makes them reads. To count the whole table was simpler, but would fail every
`INSERT ... EXCEPTION WHEN unique_violation` on a busy plain table. `SET CONSTRAINTS ... IMMEDIATE` records the earlier checks of tables with a deferrable key again, as if they ran then.

**Cost.** The compiler knows the values only for up to 100 rows of constants, parameters and `nextval`, in an index on plain columns. Otherwise, as for `gen_random_uuid()` or a parameter that a `varchar(n)` limits,
the undone write reads its table under its distribution keys.

The read of a unique value covers its row, so an update of another column there also gives `40001`, as it does after `ON CONFLICT DO NOTHING`. That is safe, and a retry succeeds.
`kKeyShare` in place of `kRead` was rejected by reading the code: it does not conflict with a prepared insert, which would allow the write skew again. A narrower read needs a new lock mode in `PREPARE` entries.

**Tests.** The three `test_*_is_a_serializable_read` in `test_foreign_key_locks.py`.
