# L12: a deadlock of over 128 transactions was not detected

**Found by** a tester, a model.

**Symptom.** 140 transactions each held a row and waited for the next one's. They waited until their lock timeouts, and none got `40P01`.

**Cause.** A probe ended after 128 hops. It needs a limit, because it can circle in a cycle that its initiator only waits for.

**Fix.** Once in each second of its wait, a request sends a probe of up to 32,768 hops. The others, every 20 ms, keep 128, so that a long chain of waits costs little more than before.

**Test.** `test_a_cycle_of_140_transactions_has_a_victim`.
