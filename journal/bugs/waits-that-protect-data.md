# H70: waits that no rule can shorten safely

A model listed these outages from the manual. Each argument gives two histories that leave every reachable node in the same state, so any rule acts alike in both. A timeout changes
nothing, since the absent node may stay away for any time. [The guarantees](../../docs/guarantees.md#waits-that-protect-data) state the limits.

## Three placements after a power loss

Assumed: three placements must not silently lose an acknowledged write when two disks are old or lost.

A, B and C have logs that end at entry n. The coordinators and the workers lose power, and C stays down.

1. Nothing else has happened.
2. Just before the power loss, entry n + 1 was synced on all three and acknowledged, and no position that covers it had reached Raft yet. A and B then return with images of their disks from before that entry.

Only C and the coordinator's lost memory knew of the entry, so A, B and the voters are in the same state. Resuming in 1 therefore resumes in 2, and serves stale rows although an intact copy exists. [That happened](two-old-disks-outvote-third-placement.md).

The histories would differ if each write's position were stored in Raft before its answer. That would put every write of the cluster through one log, and history 2 would only need the voters' disks to be old too.

## After a declared loss of a voter

Assumed: voter X is declared lost, voter Y has restarted with a disk that may be old, and worker W is down. Entries that only X and Y had stored may be gone. The primary that committed them was X or Y.

**W's shards.** Let W and V be the placements of a shard.

1. No entry is lost.
2. V was cut off, and a lost entry made W the only active placement. No witness was available, and only W heard of that entry. W acknowledged writes through X, and then failed.

V, the other workers and the remaining voters have received the same messages in both. If V takes over in 1, it does in 2, and loses acknowledged writes that W's disk still has. [That happened too](generation-blocks-failover.md).

**`nextval`.** A generation skips a fixed number of values. Before a sequence advances further than that, or is set, one worker stores a mark of the history.

1. No entry is lost.
2. Lost entries advanced the sequence beyond the skip, or `setval` did, and clients got those values. Only W stored the mark.

If `nextval` answers in 1, it returns the same value in 2, which a client may already have. A larger skip does not help, because `setval` can go anywhere.

This argument depends on the mark needing only one worker. If it needed k + 1, then k absent workers would not matter, but `nextval` would stop at its next mark whenever fewer were up, without any loss of
metadata. A quorum that depends on the cluster's size would have to survive lost entries that change that size. That was not built.

## A deciding shard that is lost during a commit

Transaction T is prepared on shard P. Its coordinator has sent `COMMIT` to the deciding shard D, and all workers of D then fail.

1. The message never arrived. When D returns, it has no trace of T, whose writes on it were only in memory.
2. D committed T, and a client read T's write there, through a coordinator that has failed since. D's answers to T's coordinator and to P were lost.

P and all running nodes are in the same state. If P commits T, then in 1 it is applied on P alone. If P aborts it, then in 2 it is applied on D alone. A read of the old rows on P is
stale in 2 for the client that has seen T, and a read of the new ones is dirty in 1. A write depends on those rows. So all of these wait.

This holds for any decision that is stored on one of the transaction's shards, since that shard can be the lost one. It does not hold for every protocol. If D prepared too, and Raft stored the decision, only the
loss of the voters' majority would block. That adds a Raft commit to each transaction on several shards, and limits them all to the rate of one log. It was not built.

## A sole placement without a witness

A shard has one active placement, and no other worker accepts its entries. It can acknowledge a write that is on one disk, or acknowledge none. The product promises to keep serving with one placement, so it does the first, and
reports it in `kintsugi_shards_without_witness`. The number of failed witnesses only decides how long it waits before that.

The primary also passed over draining and suspected workers, which was no necessary limit. They are now its last choices. It still passes over a worker that is silent, stalled or deactivated: commits would
wait for it until the leader removed it, and again at each retry. The cost is that a slow witness slows its shard until the detector deactivates it, and that stopping a drained witness pauses the shard like a follower's stop.
The tests are `test_a_draining_worker_is_a_witness_if_there_is_no_other` and `SuspectedWorkerIsTheLastChoiceForAWitness`.

**Review.** A model that had not written it checked each argument.

| wait | verdict |
|---|---|
| Three placements | It holds if the coordinators lose their memory too. While all keep running, they know the position of every acknowledged write, so that wait is [a choice](two-old-disks-outvote-third-placement.md). |
| W's shards | It holds, given that a sole placement may serve without a witness. |
| `nextval` | It holds only for a mark on one worker. A mark on two, whenever two are up, was not tried. |
| The deciding shard | It holds only for a decision that one shard stores alone. It omits a protocol without Raft: every shard prepares, and the transaction has committed once all have, unless its coordinator has first stored an abort on one. A live coordinator then always frees P, so the wait needs its failure too. That costs D one more entry, and was not tried. |
| No witness | It holds if no worker accepts the entries, but not for the candidates that the primary passes over. |

## Expected to fail

`tests/cluster/test_open_failover_issues.py` has a test for each wait that another design would avoid: the deciding shard and `nextval`.
