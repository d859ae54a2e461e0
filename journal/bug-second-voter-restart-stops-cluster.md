# H40: a second voter's restart stops the cluster (no safe fix)

A documented limit, which a model reproduced independently.

Voter A is dead, and B restarts. Either B's disk is current, or A and B committed an entry and B's disk was then rolled back. All surviving state is the same in both cases, so a rule that serves in the first loses the entry in the second. Commit and recovery quorums would have to share two nodes, which takes four voters. The wait stays. The error now names `declare_coordinator_lost` and `lost_coordinator`.

A restarted coordinator could show as ready while it was still recovering, so a rolling restart could run into this wait. `/health` now also needs the end of recovery.

**Expected to fail.** `test_a_voter_that_restarts_while_another_is_down_serves_again` in
`tests/cluster/test_open_fault_issues.py`.
