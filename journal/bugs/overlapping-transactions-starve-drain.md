# H46: `drain_worker` never ended beside overlapping transactions of 3 s

**Found by:** a model that tested 0.5.0 as an operator.

**Cause.** A handover began only if all open transactions ended within a second. Overlapping long reads starved it likewise.

**Fix.** The handover of a draining worker watches the open work until it has ended. After three such rounds and 10 s, it holds new transactions for at most 1.5 s and aborts the rest.
So it aborts only work that began during its last round, and waits for a single long transaction, read or export however long that takes.

**Other options.** Holding for twice the measured time aborts nothing, but stops the shard's new transactions for as long as the longest one runs. Handovers that only balance
load or placements still wait, since they are not worth an abort.

**Test.** `RequiredHandoverEndsBesideOverlappingLongWork` in `tests/unit/shard/handover_test.cc`, and `test_a_drain_finishes_under_overlapping_long_transactions` in `tests/cluster/test_returning_workers.py`.
