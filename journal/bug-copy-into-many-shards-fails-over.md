# H18: a load into very many shards deactivates healthy placements (open)

**Found by:** the project's own benchmark, confirmed by a model.

**How it shows.** One `COPY` into 64,000 shards on 4 cores deactivated thousands of placements as silent.

**Cause.** Not traced. By reading, the timeout's load factor looks at the whole machine, so it misses a starved process.

**Status.** No fix has been attempted yet. The plan is to bound one statement's requests in flight for each worker, and to take
the factor from the process's own scheduling delay.

**Test.** `tests/cluster/test_open_outages.py`, expected to fail: `test_copy_into_many_shards_deactivates_no_placement`, with
8,000 shards on one core.
