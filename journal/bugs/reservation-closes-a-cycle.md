# A wait for a reservation closed a cycle that no detector saw

**Found by** a model that read [the fix of starving locks](wide-locks-starve.md). We then reproduced it.

**Symptom.** W waits for keys 2 and 3, and has reserved them. B holds key 2, and waits for an advisory or reference table lock of Y. Y asks for key 3, which
nobody holds. All three waited until the reservation ended, twice as long as W had waited before, or B got `55P03`. PostgreSQL lets Y run.

**Cause.** A write stops yielding when a probe reaches it, but waits for locks of the metadata send no probes. A yielding write reported no blockers, so
the primary's graph lacked that edge, and `pg_stat_activity` showed no wait.

**Fix.** It reports the reservation's blockers, marked as yielding. For a cycle with such an edge, the primary cancels nobody. It has that write's coordinator
send it a probe. Exempting every holder of a metadata lock would be simpler, but transactions that use advisory locks could then starve W again.

**Cost.** The cycle lasts until the primary has seen it twice, about 1.5 s.

**Test.** `test_a_cycle_through_a_reservation_ends_without_a_victim` in `tests/cluster/test_lock_progress.py`.
