# C27: an ordered aggregate over its memory limit aborts nodes

**Found by** a model that checked the project's assumptions about its libraries.

**How it showed.** One `SELECT` whose sorted runs had spilled, and that then exceeded its memory limit, aborted a coordinator, or both
workers of a shard in turn.

**Cause.** `RowSorter` calls the VFS from an aggregate's callback, where `operator new` throws. Closing its file freed a slot of the page
pool, whose `push_back` threw out of a destructor.

**Fix.** Every file operation of the VFS runs in a scope that cannot throw. An aggregate of a failed statement is discarded without
computing its result.

**Cost.** None measured.

**Test.** `tests/cluster/test_refused_memory.py` refuses the requests for memory of a statement one after another, on a coordinator and on a
shard, through `KINTSUGI_REFUSAL_COUNTDOWN_FILE`. In that mode even the smallest allocation of a throwing scope can fail.
