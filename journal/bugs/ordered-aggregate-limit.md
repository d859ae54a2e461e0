# H47: `percentile_cont` failed on two million rows

Found by a model that ran typical reports. SQLite 3.40 has no `ORDER BY` in an aggregate, so ours held a group's rows in memory, up to 256 MiB.

**Fix.** `RowSorter` writes sorted runs of 8 MiB to a temporary file of the connection's VFS, which already enforces the statement's limits, and merges them. A percentile learns the row count first,
and keeps two values. Sorting in a subquery was rejected, because one query may have several aggregates with different orders.

**Left.** A window aggregate's frame still stays in memory.

**Tests.** `tests/cluster/test_ordered_aggregates.py`.
