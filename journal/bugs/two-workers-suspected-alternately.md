# Two workers were suspected alternately

**Found by** `test_packet_loss_on_all_links_removes_no_worker_and_no_primary`, in one of three runs on a starved machine.

**How it showed.** With 1% of loss on every link, the primary logged `worker is suspected` for two workers in turn, every 10 ms. Each new episode is charged the 60 ms that observers need to notice a slowness,
so both workers used up their budgets several times too fast.

**Cause.** A suspect's own reports do not count, and the arbiter took the suspects from its previous update. Each of the two had a majority of observers only without the other, so the verdict had a cycle of two updates.

**Fix.** If a suspect has recovered, `Arbiter::FindConditions` tallies the reports again with it as a healthy observer.

**Cost.** A second tally in the updates that end an episode.

**Test.** `ArbiterTest.TwoWorkersAreNotSuspectedAlternately`.
