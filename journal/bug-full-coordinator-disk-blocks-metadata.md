# H2: one coordinator's full disk blocks repairs, schema changes and reference writes (open)

**Found by:** a model that tested membership independently.

**How it shows.** After 4 MiB of further metadata, those wait or get 08007, while the coordinator shows as up.

**Cause.** It applies nothing more but keeps renewing its session, and the primary waits for every session.

**Status.** No fix has been attempted yet. The plan is to drop the renewals of a coordinator whose applied index has stalled for a
lease. A session must not expire despite a logged renewal, or reads become stale.

**Test.** `tests/cluster/test_open_outages.py`, expected to fail: `test_coordinator_that_cannot_write_its_log_loses_its_session`.
Its first form limited the file size, and passed because `SIGXFSZ` killed the coordinator; it now hangs the disk.
