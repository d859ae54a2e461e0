# A large reference write ends the lease of one slow coordinator

**Found by:** a model that tested [the fragments of large commands](large-reference-write-deposes-primary.md) independently.

**How it showed.** With one follower's link at 400 kB/s, a reference write of 2 MB ended its lease and disconnected its holders of advisory locks.

**Cause.** Fragments are sent at the pace of the majority. The slow coordinator applies its own renewals only after the fragments that precede them.

**Fix.** A fragment stays in its sender's window until the control loop of every coordinator with a session has applied it. The primary's report carries
that index. The SQL loops' index was not used, since one busy loop would then hold all later commands of the sender.

**Cost.** A command of 128 KiB or more is as slow as the slowest coordinator's link, and waits up to `session_lease_ms` for a silent one. Its sender's later
commands wait behind it.

**Test.** `tests/cluster/test_slow_coordinator.py`.
