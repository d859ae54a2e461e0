# A lost widening of a column leaves values outside its type (open)

**Found by** a model that tested the operator's procedures independently.

**How it showed.** A declared loss of metadata undid `ALTER TYPE bigint`. A value that had been stored meanwhile was then 4294967303 in text results and 7 in binary ones.
The same tester once saw a date served as 7671 after a lost conversion and a `TRUNCATE`.

**Cause,** by reading. Both types have one SQLite definition, so the [reversal of lost schema changes](bug-shards-ahead-of-catalog.md) sees no difference.

**Status.** No fix was attempted, for lack of time. The reversal would have to compare the catalog's types, or check the rows against them.

**Expected to fail.** `test_a_value_of_a_lost_wider_type_is_not_served` in `tests/cluster/test_open_failover_issues.py`.
