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

**No quorum of workers avoids this wait.** Assumed, as the product promises: `remove_worker` needs no answer from a worker that is down and has no active placement, and a cluster with one worker serves `setval` and `nextval`.
Take any design, and any number of workers.

1. No entry is lost. At time t all workers but W crash, and later X, Y and W do.
2. The same, but between those crashes, lost entries deactivated and removed the other workers, so that the cluster had only W. Then `setval` and `nextval` returned the value v that the design would return next in 1.

The other workers were down, and the third voter was cut off in both. So after their restart, and with Y's old disk, every node but W is in the same state in both. A design that answers in 1 returns v twice in 2. The second history needs W to have a placement of
each shard. If the others have the last placement of one, the operator drops its tables or accepts their loss, which are lost entries too. Requiring a quorum for the removal would instead keep a cluster that has lost most of its workers from ever shrinking.

**Attempt.** A prototype stored each mark on two workers if the cluster had at least three, and let `nextval` answer without one of them. It passed the test that is expected to fail. In history 2, which is
`test_a_sequence_waits_for_the_only_worker_that_lost_entries_left`, it returned 4194305 a second time.

## A deciding shard that is lost during a commit

Transaction T is prepared on shard P. Its coordinator has sent `COMMIT` to the deciding shard D, and all workers of D then fail.

1. The message never arrived. When D returns, it has no trace of T, whose writes on it were only in memory.
2. D committed T, and a client read T's write there, through a coordinator that has failed since. D's answers to T's coordinator and to P were lost.

P and all running nodes are in the same state. If P commits T, then in 1 it is applied on P alone. If P aborts it, then in 2 it is applied on D alone. A read of the old rows on P is
stale in 2 for the client that has seen T, and a read of the new ones is dirty in 1. A write depends on those rows. So all of these wait.

This holds for any decision that is stored on one of the transaction's shards, since that shard can be the lost one. It does not hold for every protocol. If D prepared too, and Raft stored the decision, only the
loss of the voters' majority would block. That adds a Raft commit to each transaction on several shards, and limits them all to the rate of one log. It was not built.

So no change of the recovery alone can end this wait, but it is not necessary. On paper, a protocol avoids it without Raft in the absence of faults: every shard prepares, then every shard stores that all have prepared, and only then does any show the writes.
A shard that reaches neither the coordinator nor another shard proposes an outcome by compare-and-swap in Raft: commit if it has stored the second entry, and otherwise abort, after which it refuses that entry. An abort is then proposed only if nobody has shown the writes,
and a commit only if all have prepared. It takes three rounds, as now, but three entries on every shard, and replaces the decision that snapshots, backups and splits read from the deciding shard. It was not built either.

## A sole placement without a witness

A shard has one active placement, and no other worker accepts its entries. It can acknowledge a write that is on one disk, or acknowledge none. The product promises to keep serving with one placement, so it does the first, and
reports it in `kintsugi_shards_without_witness`. The number of failed witnesses only decides how long it waits before that.

The primary also passed over draining and suspected workers, which was no necessary limit. They are now its last choices. It still passes over a worker that is silent, stalled or deactivated: commits would
wait for it until the leader removed it, and again at each retry. The cost is that a slow witness slows its shard, and that stopping a drained witness pauses the shard like a follower's stop.
The detector does not observe a draining worker. With syncs of 0.5 s on one, a tester, a model, measured a median write of 1,040 ms instead of 7 ms without a witness, for the whole run of 40 s.
The tests are `test_a_draining_worker_is_a_witness_if_there_is_no_other` and `SuspectedWorkerIsTheLastChoiceForAWitness`.

**Review.** A model that had not written it checked each argument.

| wait | verdict |
|---|---|
| Three placements | It holds if the coordinators lose their memory too. While all keep running, they know the position of every acknowledged write, so that wait is [a choice](two-old-disks-outvote-third-placement.md). |
| W's shards | It holds, given that a sole placement may serve without a witness. |
| `nextval` | The first argument holds only for a mark on one worker. The general one, and the attempt, came after this review. |
| The deciding shard | It holds only for a decision that one shard stores alone. It omits a protocol without Raft: every shard prepares, and the transaction has committed once all have, unless its coordinator has first stored an abort on one. A live coordinator then always frees P, so the wait needs its failure too. That costs D one more entry, and was not tried. |
| No witness | It holds if no worker accepts the entries, but not for the candidates that the primary passes over. |

## Expected to fail

`tests/cluster/test_open_failover_issues.py` has a test for the deciding shard, and one for `nextval`.
