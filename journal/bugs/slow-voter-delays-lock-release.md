# Beside a voter with a slow disk, a dead primary's locks last over 10 s (open)

**Found by** a model that tested the core. With syncs of 2 s on one other voter, an advisory lock of a killed primary lasted 12.3 to 15.3 s, against 2.5 s with fast disks. With 0.7 s on all voters it lasted 11.4 s.

**Cause.** The slow voter is now part of the only majority, and three steps wait for its syncs in turn. The logs of three runs of the test, with syncs of 2 s, show:

| step | seconds | why |
|---|---|---|
| Election | 6.1, 6.1, 8.2 | Three campaigns time out before the doubled timeout exceeds a sync. The fourth wins. |
| From then until the expiry is proposed | 2.5, 2.6, 2.5 | One sync for the term's first entry, and `kTakeoverGraceUs`. The lease has run out by then. |
| Commit of the expiry | 3.6, 3.6, 3.6 | Almost two syncs: presumably the rest of a running one, and its own. |
| Total | 12.2, 12.2, 14.2 | |

**No fix was built,** since these figures leave no small one. Dropping the grace saves 0.5 s, and would expire the sessions whose renewals the election delayed. Meeting 10 s needs an election of under 4 s, so the first or second campaign must wait for the slow vote.
A longer timeout for everyone slows each split vote, so the voter would have to announce its sync time, which changes the election protocol. A release must be committed, so some disk is always too slow for any bound.

**Test.** `test_a_dead_primary_loses_its_locks_in_time_beside_a_slow_voter` is expected to fail.
