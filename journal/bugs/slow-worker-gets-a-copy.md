# A slow worker's placement was sometimes copied

**Found** by `test_a_slow_worker_follows_the_log_and_rejoins_without_a_copy`, in one of three runs of the whole suite. With 120 ms of delay on one worker
and `repair_grace_ms=60000`, a repair copied the 8,192 bytes of the plain tables' shard, which was never written.

**Cause.** The source copies to a target that has never had an entry, since that is normally a new placement. A failover logs an epoch mark, so the former
leader of a shard without writes was one entry behind, and looked new. It showed only if the slow worker led that shard.

**Fix.** A target that has been active in its process counts as returning. `test_the_leader_of_an_unwritten_shard_rejoins_without_a_copy` fails without that.

**A restarted worker** does not know that it was active, and still got that copy. The source now also sends its log to any target while the shard has no schema, since that log has only epoch marks.
`test_a_restarted_placement_of_an_unwritten_shard_rejoins_without_a_copy` shows it. A shard whose first write came during the worker's absence is still copied after a restart: that worker has none of its rows.
