# The black-box checker

## Problem

The simulator shares the implementation's assumptions: its disk, its network and its idea of a crash.
The promises also need a check that knows only what a user knows. This one was written from the brief
and the documents, without reading `src/`.

## Choices

| question | options | choice |
|---|---|---|
| linearizability | Registers with a search for an order, which is exponential in the number of unknown outcomes. Or lists of unique ids, whose final content is the order. | Lists. A sort and one pass check a key. A unit test compares it with exhaustive search on 500 random histories. No search-based checker was built. |
| size of the record | Whole lists, or their length and CRC-32. | Length and checksum; clients move to new keys every 2 s. 1.04 million operations took 23 s to check, reading the final state three times included. |
| client | psycopg, or 140 lines of the wire protocol. | Our own: the test machines had no psycopg, and a paused coordinator needs a timeout on every read. |
| when is a coordinator dead? | The fault driver's log, or the record. | The record: it stops answering polls while the others answer. Any fault injector then works. This caused the false positive below. |
| the 2 s bound | The system's own `cutover_wait_ms`, or client latency. | Both. Latency counts only in windows in which repair is the only fault, because a client cannot tell why it waited. |
| stalled clients | A closed loop stops when one shard stalls. | Most sessions give up after 3 s, which also produces unknown outcomes. The others wait 40 s, longer than `request_timeout_ms`. |

A test restores old copies of all disks and requires `lost_write`, to show that the whole pipeline
can fail.

## Findings

1. **A reference delete stalled unrelated writes** (7af6153, no fault injected). While any transaction
   was open on a shard, the delete's fence waited for it, and all new writes of that shard waited behind
   the fence. With transactions of 2 s, single-row writes had a median of 11 ms, a p90 of 1.85 s and
   a maximum of 4.1 s. Fixed by be3a9dc: in a repeat, the delete waited 2.1 s and the slowest of 335
   unrelated inserts took 65 ms. No check flagged it; the low write count did. The lock holders have
   had their own co-location group since then, because a delete still waits for them, which left
   only 6 foreign key races in 8 s.
2. **A coordinator crashed** with SIGSEGV in `ShardClient::OnClusterChanged`, 0.3 s after a restart from a
   power loss of all nodes (7af6153). A vector grew while it was iterated. The clients' record
   was clean, so the nodes' exit codes must be checked too.
3. **A worker exits when its log cannot grow** on a full disk. It lost nothing, and it is now documented.
4. **Reference reads are not monotonic** across coordinators until the write is acknowledged. The
   simulator found this. The first version of this checker required full linearizability of them, and saw
   no case in 9.5 minutes of faults. It now exempts exactly one pair: a read after a read.

## Wrong guesses

- The first repeat of finding 1 still showed a 2 s wait. It inserted key 1 while the open transaction held
  key 1 of a co-located table: that is the documented key lock.
- The lock check assumed that a dead coordinator's shard stays available. A partition of 35 s put one
  coordinator and both placements of the probed shard on the minority side, and the check reported
  `lock_release` with 33.4 s. The logs show that the session expired after about 3 s, and that the lock was
  taken as the partition healed. Now a takeover is excused only if, after 9 s, the system views show
  that all active placements of the shard are down. Reading the key instead would have excused a lock
  that wrongly blocks reads.

## The hour

The figures are in `docs/guarantees.md`. Checking 5.55 million operations took 89 s. The run used the
checker from before the correction above, so its report has that one violation, and the hour was not
repeated. It ran on 375ca10, and says nothing about later commits.

Open points:

- The slowest write while only repairs ran took 1.954 s, close to the bound. In another window, with
  1.848 s, the slow writes were on the busiest keys, beside slow multi-key transactions. The 1.954 s case
  was not analysed, and a client cannot separate lock waits from cutover waits.
- "Other shards see no added delay" is checked only against the 2 s bound.
- Disks were destroyed only after redundancy was restored, so the loss of a sole placement is not
  covered here.
