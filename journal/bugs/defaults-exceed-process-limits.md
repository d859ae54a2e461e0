# C20, C21: fixed defaults exceeded the limits of the process

Found by a model that ran nodes under `prlimit`.

**Descriptors.** 4,096 idle clients took all of 1,024 descriptors, and the next compaction of `metadata.log` could not open its file. `max_connections` is now at most a quarter of the limit,
and at most as many other sockets log in. Reserving one descriptor for the log was rejected: connections to workers and temporary files fail in the same way.

**Memory.** The cache of 2 GiB allocates where a failure cannot be reported. Its default is now a quarter of the lowest limit, like that of statements. A configured value that cannot fit is lowered
with a warning. Refusing it would stop the clusters whose files `cluster start` wrote under a higher limit.

**Tests.** `tests/cluster/test_operator_tools.py`.
