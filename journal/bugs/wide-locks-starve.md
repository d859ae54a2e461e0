# H10: requests for a shard or for several keys starved

**Found by** two models, which tested concurrent transactions and the known limits independently.

**Symptom.** Beside overlapping transactions of 0.3 s, a `COPY` of 10,001 rows, a reference cascade and its resolver never got
their shard lock. An update of eight busy keys failed with `55P03` after 30 s.

**Cause.** Such a request is granted only when all its locks are free at once. New transactions yielded to a shard waiter for
20 ms, and to a waiter for keys not at all.

**Fix.** A waiter that later transactions have passed reserves its locks, for twice the time that its previous blockers took, up
to 5 s. Fixed windows that double were rejected, because they would also hold traffic while one long transaction blocks
the waiter anyway. A strict queue would add waits that deadlock probes do not follow. A transaction therefore also stops
yielding when a probe shows that another waits for it, or when its own lock timeout would end.

That limit still let transactions of over 5 s starve it, and growing ones outran the doubling. The limit is gone, and from its second
reservation on a waiter reserves for at least 5 s. The reservation stays finite, since probes do not follow it; [the primary's detector does](reservation-closes-a-cycle.md).

**Cost.** New transactions on those locks wait until the earlier ones have ended and the waiter has run.

**Test.** The three cases of `test_overlapping_transactions_do_not_starve_a_wider_lock` in
`tests/cluster/test_lock_progress.py` starve with 0.4.0.

The same file has `test_long_overlapping_transactions_do_not_starve_a_wider_lock` and
`test_overlapping_transactions_do_not_starve_the_resolver_of_a_cascade`.

**Review.** A model that did not write the first change found no test of the resolver, whose script fails its set-up because the cascade
now ends. That test was added.
