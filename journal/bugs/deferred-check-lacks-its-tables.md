# A long check of a deferred key failed with `no such table` beside many tables

**Found by** the simulator, in seed 15,002,051 of a run of new seeds: a `COMMIT` got `XX000`.

**Cause.** A long read runs on a view that loads only the tables which its text names, once the shard's schema exceeds 256 KiB. The final check of a deferred key passes its query to `kintsugi_execute` in hexadecimal, so it names none.

**Wrong guesses.** The seed had injected failures of memory, which played no part. On real processes, a large transaction beside 100 tables of 100 columns passed. It took 400 such tables, and a check that scans the child table.

**Fix.** Such a read loads the whole schema.

**Test.** `test_a_long_check_of_a_deferred_key_runs_beside_many_tables`.
