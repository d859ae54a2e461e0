# A delayed write follows the next holder of its locks

**Found by:** a model that checked histories under faults independently. The variants without a session's end were found while fixing it.

**How it showed.** A coordinator was cut off or paused for over 3 s with a write outstanding. Another session renamed the table and copied it,
or added a column and filled it. The write was then applied and acknowledged, and the `DROP TABLE` of the rotation lost its row.
There were four paths: a change without shard steps raises no schema version; a never-written shard answers reads without raising its own;
the deciding shard of a prepared transaction is in another group; and expiry's deletes held no table lock at all, so they ran after
`expire_after` had been extended. A write that ended with `08007` did the same without any expiry, and so did the write of an advisory lock's former holder.

**Cause.** Locks end with the coordinator's session, or with the statement, and the schema version was the only fence on shards.

**Fix.** Each coordinator has a fencing token in the metadata (`FencingToken` in `src/rpc/data.proto`). It rises when its session ends. A loop that has
given up on an outstanding write also raises it before it acknowledges an exclusive lock. Every sender passes the tokens that it knows to a worker before its requests,
and workers pass them to deciding shards. A leader refuses to commit or prepare under a lower one. It undoes a write whose token became stale while it ran,
and holds reads while such a write is logged but not yet visible. The coordinator sends a refused write again after checking its locks, or restarts the statement.
Expiry now holds a shared table lock for each request.

A delayed write can still be applied if its worker has heard from no informed sender. Nothing has then read or written that shard, so the write is ordered before the change.

The first fix fenced only commits. A delayed read by the old name then still saw a `DELETE` that followed the rename, so every request of a statement now has a token, unless it reads a snapshot.

**Rejected designs.**
- Raising the schema version for every change does not reach a deciding shard in another group, and does nothing for advisory locks.
- Making a read abort the prepared transaction leaves a decision between the snapshot's opening and its read, which the snapshot excludes.
- The catalog version as the token would restart all long writes of the cluster at each schema change.
- Keeping the table locks until an abandoned write is resolved would block `DROP TABLE` on an unavailable shard.

**Cost.** After a write with an unknown outcome, the next schema change takes one more metadata commit, and that coordinator's running single-shard writes start again.
A `COMMIT` that arrives after its session's end gets `40001`, where it could succeed before. Workers keep tokens only in memory, and never lower one.
If metadata that a worker has heard of only in this way is lost unnoticed, it refuses a coordinator's writes until it restarts or that token is reached again (by reading).

**Test.** `tests/cluster/test_delayed_writes.py`.
