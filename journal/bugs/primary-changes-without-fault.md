# L10: The primary changed without a fault

**Found by** a model, on 400 workers: 13 changes in two minutes, and up to four in a second.

**Cause.** A silence of 40 ms, or 30 ms of slowness, replaced the primary while any shard had one placement or any worker was silent. On noisy machines one of those nearly always held,
and the successor was judged in the same way. With five voting coordinators, two observers of four sufficed.

**Fix.** Most observers must agree. In a [noisy cluster](../noisy-clusters.md), only a waiting failover replaces the primary at once, and a delay must last for 9 s. After an election, a short silence causes no other for 10 s, and a moderate delay none for ten minutes.

**Cost.** If only the primary of a noisy cluster goes silent, the writes of sole placements wait for 0.3 to 0.9 s instead of 0.05. A successor with a delay below 300 ms stays for ten minutes.

**Tests.** `PrimaryArbiterTest` and `PrimaryConditionTest.NeedsMostObservers`.
