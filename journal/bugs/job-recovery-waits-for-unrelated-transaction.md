# H54: a dead coordinator's schema job held its tables until unrelated transactions ended

A tester, a model, killed a coordinator between a cascade's commit and its publication. The reference table was unreadable for the 25 s of another session's transaction, where the brief allows 10 s.

After it has found the decision record, recovery waits until the other participants have committed. Its fence waited for every open transaction of those shards. The job's transaction had prepared everywhere before the decision, so the fence now waits only for prepared ones.

Test: `test_recovery_of_a_cascade_ignores_unrelated_transactions`.
