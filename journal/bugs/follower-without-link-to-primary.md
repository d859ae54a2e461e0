# A follower without a link to the primary could not take over

**Found by** a model that tested failover.

**Symptom.** A worker reached every node but the primary, and stayed a follower. When another worker crashed, their common shards were unavailable for as long as that link was down.

**Cause.** Only the follower can propose its takeover, and only to the primary. That handed its role over only if most workers were cut off.

**Fix.** It also does so if a worker that reaches another voter has an active placement of a shard whose workers are all down. Relaying the worker's channel through another voter would need a new protocol.

**Cost.** Such a failover takes a change of the primary. If every voter is cut off from such a worker of its own, the primary changes every 10 s until their shards are repaired.

**Test.** `FailureDetectionTest.FollowerThatReachesOnlyOtherVotersTakesOver`.
