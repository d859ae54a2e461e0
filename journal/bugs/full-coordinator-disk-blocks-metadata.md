# H2: one coordinator's full disk blocks repairs, schema changes and reference writes

**Found by:** a model that tested membership independently.

**How it showed.** After 4 MiB of further metadata, those waited or got 08007, while the coordinator showed as up.

**Cause.** It applied nothing more but kept renewing its session, and the primary waits for every session.

**Fix.** `ProgressTracker` follows each coordinator's applied index. Once that has stayed behind the primary's, unchanged, for a
lease, the primary logs none of its renewals, and the session expires as usual. Expiring it despite a logged renewal would allow
stale reads. A stuck SQL thread blocks the same operations, so it counts too, but only after `request_timeout_ms` more: unlike
a coordinator that applies nothing, it has not lost its lease already, and it may only be busy. That second rule has no test.

**Cost.** The blocked operations wait for two leases, 6 s, once.

**Test.** `tests/cluster/test_stalled_nodes.py`: `test_coordinator_that_cannot_write_its_log_loses_its_session`. Its first form limited
the file size, and passed because `SIGXFSZ` killed the coordinator; it now hangs the disk. The original script passes.
