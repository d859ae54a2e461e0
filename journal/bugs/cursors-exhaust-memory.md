# C12: open cursors exhausted a coordinator's memory

Found by two models that tested clients and storage independently.

**Symptom.** About 157 cursors over 14 MB each aborted a coordinator with a 3 GiB limit.

**Cause.** Each `RowSpool` kept 16 MiB before it spilled, and no account was charged. Nor were prepared statements and bound parameters.

**Fix.** Every spool, also those of `RETURNING` and `COPY`, counts toward `max_node_memory_bytes`, and spills at 1 MiB once half of that is in use.
What an open cursor keeps besides, a named portal's parameters and an estimate for each named statement are charged to the session,
and give `53200`. Sessions that share a plan each pay a part of it.

**Remains.** The unnamed statement is not charged; one message of 64 MiB bounds it. A step's result counts twice toward the node's limit.

**Test.** `test_cursors_statements_and_parameters_stay_within_the_memory_limits` in `tests/cluster/test_portals.py`.

**Gaps in the first fix.** A model that tested it still aborted a coordinator: with the unnamed statements that named portals keep, with long names, and with
the deferred errors of cursors. All three are now charged, and are in that test.
