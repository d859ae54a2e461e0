# H20: advisory locks within their limit deposed the primary

**Found by:** a model that tested membership independently.

**How it showed.** With 6,000 locks held, a burst of 1,000 requests caused elections, and every holder was disconnected.

**Cause.** Each request, and each Raft entry, built three ordered maps of the whole lock table, on the loop that renews the lease.

**Fix.** A request for an unused key only scans the table. Otherwise the maps hold just the keys that have a waiter, and the
request's own key and owner. The decisions are the same, so old entries replay alike.

**Attempts and wrong guesses.** An index in the state would make a request constant time, but every published snapshot would copy
it.

**Cost.** None measured.

**Test.** `tests/cluster/test_many_advisory_locks.py`, which failed on 0.4.0 on a loaded machine, and may pass there on an idle
one.
