# With five voters, a primary that lost its links to the other coordinators stopped both of them

**Found by** a model that tested the real system with partitions.

**How it showed.** The primary's links to both other coordinators were cut, and all three reached every worker. With three voters the other two elect a primary. With five they served nothing until the links returned.

**Cause.** The two voting workers kept the primary's majority, so its log grew, and they refused the other coordinators' votes as outdated. After 10 s those lost their votes to workers.

**Fix.** If most voting coordinators hear each other, and have had no leader for 1 s, their heartbeats request a handover. Voting workers repeat that in theirs. A primary that reaches no other voting coordinator
transfers its role to a worker once all voting workers that it hears have done so. For one election timeout, that worker does not return the role to the leader that resigned, so the others catch up and get it.

**Rejected.** Letting a worker campaign when it refuses a coordinator that reports an agreed failure. By reading: both workers would campaign at once, and that report is made only once, so a split vote could return the role for good.
Requiring that the coordinators hear each other keeps the role from rotating when all links between coordinators are cut.

**Cost.** Two fields in a heartbeat. A process makes at most one such handover in 30 s. Coordinators that had already lost their votes when the links were cut request none.

**Test.** `test_the_coordinators_that_reach_each_other_take_over`.

**A regression.** A tester of the fix, a model, also cut the two other coordinators off from the workers that do not vote. The primary, which reached every worker, handed its role over, and no coordinator could read all shards
until the links returned. The request did not depend on which workers its senders reach, and they learned that only from their clients' statements.

Now a coordinator that has had no leader for 1 s, and hears a voting worker that has one, pings all workers that are up. It requests the handover only while most of them answer, and one placement of each shard.
That delays the handover by one heartbeat, 200 ms. Its metadata is as old as the cut, so a worker that has died since counts against the handover, and the primary then stays.
An ordinary election still ignores which workers a candidate reaches, as with three voters.
The test is `test_a_primary_stays_if_the_other_coordinators_lack_most_workers`.
