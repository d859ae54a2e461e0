# One fast clock made expiry delete live rows

**Found by:** a model that checked histories under faults independently.

**How it showed.** With one coordinator an hour ahead, a restart of the other deleted all 600 live rows. With three coordinators
it happened when the fast one became the primary.

**Cause.** Expiry took the minimum of its own clock and the metadata's, and never checked that those were two nodes'.

**Fix.** Each Raft batch names the node that stamped it. A coordinator expires rows only under another node's stamp, unless the
cluster has no other coordinator.

**Attempts and wrong guesses.** Comparing with `primary_node_id` is not enough: a new leader appends forwarded commands before its
own first one. The test first never made the fast node the primary, because it restarted the other before that node had caught up.

**Cost.** Expiry pauses while the primary is the only coordinator that is up.

**Test.** `tests/cluster/test_expiry.py`, `test_one_fast_clock_expires_nothing`.
