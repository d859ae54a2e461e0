# Cached plans filled a coordinator, and one `RETURN QUERY` then aborted it

**Found by** a model that tested the limits, with `RLIMIT_DATA` at 1.5 GiB. 1,280 queries with long `IN` lists left an idle coordinator at about 500 MiB, and 12 functions of 210 kB at 800 MiB.

**Cause.** Each SQL thread's cache was bounded by the size of its keys, whatever `max_node_memory_bytes` was, and a tree takes 60 to 300 times its text. Separately, `AddResultRow` doubled its buffer before it charged anything, and nothing caught the failure.

**Fix.** Each entry has an estimate of its memory. The caches share a quarter of the node's limit, and each may always take an equal share of that, because idle threads evict nothing.
They do not use `CacheMemoryCharge`: idle threads could then keep the working copies of reference tables from being cached. `AddResultRow` charges first, checks that the process has room for the new buffer, and reports a failed allocation as `53200`.
The finder's script now leaves 264 MiB, and gets `53200`.

**Cost.** A miss scans the statement's tokens once more; a hit does no more work. A function whose body, times 300, exceeds what its thread may take is parsed at each call.

**Tests.** `test_cached_plans_and_programs_are_evicted`, `test_a_function_result_that_cannot_grow_fails_alone`.
