# C27: an ordered aggregate over its memory limit aborts nodes

**Found by** a model that checked the project's assumptions about its libraries.

**How it showed.** One `SELECT` whose sorted runs had spilled, and that then exceeded its memory limit, aborted a coordinator, or both
workers of a shard in turn.

**Cause.** `RowSorter` calls the VFS from an aggregate's callback, where `operator new` throws. Closing its file freed a slot of the page
pool, whose `push_back` threw out of a destructor.

**Fix.** Every file operation of the VFS runs in a scope that cannot throw. An aggregate of a failed statement is discarded without
computing its result.

**Cost.** None measured.

**Test.** `test_spilled_runs_are_freed_after_the_memory_limit` in `tests/cluster/test_refused_memory.py` shows the abort. Discarding the aggregate alone makes it
pass, and no test fails without the VFS's scope. The file's other tests refuse a statement's first 300 and last 60 requests for memory, and a sample of the
rest, on a coordinator and on a shard, through `KINTSUGI_REFUSAL_COUNTDOWN_FILE`. In that mode even the smallest allocation of a throwing scope can fail.
They found no further bug.
