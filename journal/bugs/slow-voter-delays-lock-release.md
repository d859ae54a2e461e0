# Beside a voter with a slow disk, a dead primary's locks last over 10 s (open)

**Found by** a model that tested the core. With syncs of 2 s on one other voter, an advisory lock of a killed primary lasted 12.3 to 15.3 s, against 2.5 s with fast disks. With 0.7 s on all voters it lasted 11.4 s.

**Cause**, by reading. The slow voter is now part of the only majority. The election, the term's first entry and the session's expiry each wait for its syncs in turn, and the new primary starts the lease anew.

**No fix was tried.** A release must be committed, so some disk is always too slow for any bound. Fewer steps would only move that limit.

**Test.** `test_a_dead_primary_loses_its_locks_in_time_beside_a_slow_voter` is expected to fail.
