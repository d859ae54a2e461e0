# A large reference write ends the lease of one slow coordinator (open)

**Found by:** a model that tested [the fragments of large commands](bug-large-reference-write-deposes-primary.md) independently.

**How it showed.** With one follower's link at 400 kB/s, a reference write of 2 MB ended its lease and disconnected its holders of advisory locks.

**Cause.** Fragments are sent at the pace of the majority. The slow coordinator applies its own renewals only after the fragments that precede them.

**Status.** No fix was tried. Pacing by the index that all coordinators have applied should help, and would make every large write as slow as the slowest link.

**Test.** `tests/cluster/test_slow_coordinator.py` is expected to fail.
