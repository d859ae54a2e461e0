# A slow transfer of reference rows deactivates a worker's followers

**Found by:** a model that checked histories under faults independently.

**How it showed.** After a large reference write on a slow link from the primary to one worker, that worker's followers of a new table were deactivated.
They rejoined once the transfer had ended. No write failed.

**Cause.** A worker gets all its updates in order on one connection, so the configuration of a new shard waits behind the rows. Until it arrives, the worker
refuses the leader's entries, and the leader removes a follower that has not followed for five failure timeouts.

**Fix.** Reference changes travel in parts of 32 KiB, which the worker acknowledges, under the same window as [command fragments](large-reference-write-deposes-primary.md).
So little waits in the socket's buffers, and all other updates pass the rows. A worker's schema was already allowed to be ahead of its reference rows, since it applies
large changes in the background, and each request waits for the version that it needs. A connection's first update still follows its rows, so a worker
that lacks them gets no shard.

**Cost.** One acknowledgment per 32 KiB, and a few round trips until the window has grown. Requests to that worker's leaders still wait for the rows.

**Rejected without building.** The leader could wait for such a follower, but its shard's writes would then stop for the whole transfer.

**Wrong guess.** One `INSERT` into all the new shards did not show it: it waited for the slow worker, and deactivated nothing. Single-shard writes do.

**Test.** `test_a_slow_reference_transfer_to_a_worker_deactivates_no_follower` in `tests/cluster/test_slow_links.py`. The simulator shrinks the parts to 256 bytes.
