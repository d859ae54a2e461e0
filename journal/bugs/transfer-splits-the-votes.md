# A slow primary's handover split the votes, and the election took over a second

**Found by** `simulator_detect_slow_primary`, with seed 7, after unrelated changes had shifted that seed's run. It failed in 1 of 60 seeds.

**Cause.** The followers campaign when they find the primary slow, and the primary hands its role over, in case only one side can act. A follower granted the other's pre-vote, and 0.7 ms later was asked to take over.
Both were then candidates of one term, and the deciding vote waited for the slow primary's disk. After an election timeout, that primary campaigned too.

**Fix.** A candidate that refuses the successor's request in its own term starts its next round after 40 ms. That changes only a timer.

**Rejected by reasoning.** If the successor ignored the request, it would still refuse the other's vote, having just heard from its leader.

**Test.** `RaftTest.TransferThatSplitsTheVotesDoesNotWaitForTheSlowLeader`.
