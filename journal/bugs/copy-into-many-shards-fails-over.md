# H18: a load into very many shards deactivates healthy placements

**Found by:** the project's own benchmark, confirmed by a model.

**How it showed.** One `COPY` into 64,000 shards on 4 cores deactivated thousands of placements as silent.

**Cause.** The workers' event loops were runnable in 97% of the samples, and waited for a core for 90% of the time, up to 540 ms at once.
The peer timeout is meant to grow with such a load, but took it from the whole machine's run queue divided by all of its cores. With that
figure forced to an idle machine's, the same load also got healthy workers suspected of `STALL`, in 4 of 5 runs: the rule that nodes of one busy machine do not
report each other had the same mistake.

**Fix.** `ContentionMeter` derives the load from the loop's own time on the run queue, and the timeout takes the higher of the two figures.
An observer whose own loop has just waited for a core reports no peer on its machine. The benchmark's loader writes to all shards with each `COPY` again.

**Failed attempt.** The contention of only the last 250 to 500 ms still let 2 of 4 runs fail over. The accuser had just been idle, and showed 5
threads per core where its mean was over 20. The meter now takes the worst period of 4 s.

**Measured.** With 8,000 shards on one core, beside a load average of 70 to 190, no placement was deactivated in 33 runs; 17 of them had the idle machine's
figure. The `COPY` into 64,000 shards on 4 cores deactivated none in one run, and took 94 s there. Requests in flight are still not bounded.

**Cost.** One read of `/proc` every 250 ms on each worker. A starved worker detects a really silent peer up to ten times later.

**Test.** `test_write_to_many_shards_on_one_core_deactivates_no_placement` in `tests/cluster/test_stalled_nodes.py`, and
`FailureTimeoutTest.IsExtendedOnOneOverloadedCore`.
