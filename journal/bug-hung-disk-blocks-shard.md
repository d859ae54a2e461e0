# H8: a hung disk blocks a shard without a failover (open)

**Found by:** models that tested storage and followed up leads.

**How it shows.** A leader whose log sync hangs keeps its shards where heartbeats cannot suspect it. A follower whose replay hangs
stops the shard's writes after 4,096 entries.

**Cause.** Only a leader times its peer out, and a follower that has acknowledged everything counts as making progress.

**Status.** No fix has been attempted yet. The plan is that a leader reports its stalled sync to the follower, and that a backlog
which does not shrink counts as no progress. A long replay of one mass write must not.

**Test.** `tests/cluster/test_open_outages.py`, expected to fail: `test_leader_with_a_hung_log_is_replaced` and
`test_follower_with_a_hung_replay_is_removed`.
