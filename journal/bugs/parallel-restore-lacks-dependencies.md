# A parallel restore fired triggers, or refused a global index

**Found by** a tester (a model), with the manual's `pg_restore --jobs=4`.

- An `updated_at` trigger was created before its table's rows were loaded, and overwrote all 20,000 values. The exit status was 0.
- A non-unique global index was created before the primary key that its entries hold, and got `0A000` in 10 of 10 restores.

**Cause.** `pg_restore --jobs` orders its work only by the dependencies that `pg_dump` read from `pg_depend`, which had no row for either.

**Fix.** A trigger depends on its table and its function, and such an index on the primary key. A constraint without columns depends on its table too, since a `NOT VALID`
check could likewise precede the rows. No cost. An archive that was written earlier is safe only with one job.

**Test.** `test_parallel_restore_knows_what_must_wait` in `test_dump_order.py` reads the archive's dependencies, so it needs no race.
