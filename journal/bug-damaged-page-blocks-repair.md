# H17: One bad bit in a sole placement's index blocks its repair (open)

Known from the project's own limits, and reproduced by a model. It is open, and no fix was attempted for lack of time.

Cause: a copy sends pages, and stops at the first bad checksum, although the index could be rebuilt from the rows.

A peer that returns with its disk rejoins from the log, and the damaged placement is then [replaced](bug-known-damage-is-forgotten.md). Otherwise a fix must
find the tree that owns the page, give an index a new root and rebuild it, and free the old pages. The damaged page cannot list its children, so those are the
pages that no other tree or the freelist reaches.

**Expected to fail.** `test_a_sole_placement_with_a_damaged_index_is_repaired` in `tests/cluster/test_open_fault_issues.py`.
