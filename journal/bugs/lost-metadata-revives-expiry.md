# Lost metadata brought back an expiry rule, which deleted rows

A tester, a model, withdrew a rule, inserted old rows, and started the coordinators with old disks. Seconds after `lost_coordinator`, expiry had deleted 20 of 40 rows. A longer `expire_after` and `pause_expiry()` were undone likewise. No statement can run before the declaration, so the operator could not pause first.

Only a cluster's restore paused expiry. `MakeNextGeneration` now does, if any table has a rule. It does not wait for proof of a loss: a worker that is down may have the only proof, and a delete cannot be undone. The result is an image, so no earlier entry replays differently.

The same mistake was in two more places:

| place | fix |
|---|---|
| A restore ignored a rule that is suspended or waits for a dump's keys. The next `CREATE INDEX` started it. | Both callers use `HasExpiryRule`, which counts such rules. |
| A lost `ALTER SUBSCRIPTION ... DISABLE` let the source's changes replace rows again. | Proof of lost entries disables all subscriptions. Without proof they go on, because a stopped one fills its source's disk with WAL. |

Cost: after every recovery without a voter, expiry waits for `resume_expiry()`. `kintsugi status`, a metric and an alert show that. A disabled subscription has no alert.

Tests: `test_a_generation_pauses_expiry`, `test_a_generation_pauses_a_suspended_expiry_rule`, `test_restored_cluster_pauses_a_suspended_expiry_rule`, `test_lost_entries_disable_subscriptions`, `GenerationTest.OnlyRuleOfAnyCatalogPausesExpiry`.
