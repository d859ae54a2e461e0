# A slow transfer of reference rows deactivates a worker's followers (open)

**Found by:** a model that checked histories under faults independently.

**How it showed.** After a large reference write on a slow link from the primary to one worker, that worker's followers of a new table were deactivated.
They rejoined once the transfer had ended. No write failed.

**Cause.** A worker gets all its updates in order on one connection, so the configuration of a new shard waits behind the rows. Until it arrives, the worker
refuses the leader's entries, and the leader removes a follower that has not followed for five failure timeouts.

**Why it is open.** Two fixes were worked out, and neither was built.
- The leader could wait for such a follower. Its shard's writes would then stop for the whole transfer, which is what the timeout prevents.
- Configurations could pass the rows. The socket buffers hold megabytes, so that needs a second connection or acknowledged parts. A worker's schema could then be far ahead of its reference rows, which no test covers.

**Wrong guess.** One `INSERT` into all the new shards did not show it: it waited for the slow worker, and deactivated nothing. Single-shard writes do.

**Test.** `test_a_slow_reference_transfer_to_a_worker_deactivates_no_follower` in `tests/cluster/test_slow_links.py` is expected to fail.
