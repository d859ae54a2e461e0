# Under an rlimit, a burst of log lines hung a node for good

**Found by** a model that tested the limits. With `RLIMIT_DATA` set, the log lines of one worker's failure hung the primary, and then the next one.
It was a regression of the [fix for retained addresses](retained-address-space-aborts-nodes.md), and in no release.

**Cause.** That fix installs a copy of jemalloc's extent hooks. jemalloc 5.3.0 calls its merge hook with the arena's mutex held, and the default one, when it is called through a copy, initializes the thread's cache.
The log's thread had only ever freed memory, so it had none. Its first large `free` thus allocated, and waited for its own mutex.

**Fix.** The merge hook is ours, and touches no thread state. The default one only refuses to merge ranges from `sbrk`, which is now disabled. Of the other default hooks, only the one that allocates fetches that state, by jemalloc's source.

**Test.** `test_a_burst_of_log_lines_does_not_hang_a_node_under_a_limit`.
