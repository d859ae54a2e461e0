# A leader aborted when its last follower was removed

**Found by** a new seed of the simulator, 6005623, one of 6,250, with partitions and a coordinator's power loss.

**How it showed.** `Replicator::ResetWitnessStart` failed the check `lsn >= file_lsn_` in `ShardStore::GetPosition`.

**Cause.** The leader's commit LSN was below the LSN of its shard file. By reading, it starts from the log's checkpoint record, and loading the file later can raise the file's LSN.

**Fix.** The witness starts at the later of the two, since a file holds only committed entries.

**Test.** Only that seed, which passes with the fix. There is no regression test.
