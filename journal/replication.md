# Replication: execute first, log after, commit rarely

## Problem

A write must be durable on both placements before it is acknowledged, and the parcel mix has a
budget of 40 us of server CPU per operation. The starting design executed a batch, logged it, and
committed SQLite once the batch was durable. Its measurements (one shard of 1.27 million rows) show
what that costs when batches are small, which they are with thousands of shards:

| | batched in one SQLite transaction | in its own transaction |
|---|---|---|
| insert | 12-16 us | 58 us |
| update | 1-3 us | 18 us |
| point read | 0.9-1.3 us | 3.5 us |

## Options

1. **Execute, log, commit per batch; read on other connections.** Simple, but pays the right-hand
   column, and every commit invalidates the readers' page caches.
2. **Log, then execute once durable; commit rarely.** Pays the left-hand column. But an entry must
   carry the reference rows that it read, which are known only after execution, and a statement that
   fails is logged too. It works only for statements whose reads can be predicted, so option 1 would
   have to exist beside it.
3. **Execute, log, commit rarely, and hold replies instead of holding data.** Writes run at once in a
   SQLite transaction that stays open. Reads use the same connection, so they can see an entry that
   is not durable yet; their *replies* wait until it is. The file is committed only at a moment when
   no entry is in flight, so a deposed leader drops its unacknowledged tail by rolling back.

We chose option 3. It has option 2's cost for every statement, with one code path. Options 1 and 2
were first rejected on the figures above, and later built in commit 956b542 and
[measured](trade-offs.md). Option 1 there still reads on the writer's connection, which favours it.
Option 2 makes each shard log all reference rows at every version, so it suits only tiny reference
tables, and it has no effect digest and no work budget.

## What option 3 costs

- A read can wait for a write's sync. A request therefore lists its distribution keys, and a read
  waits only for in-flight writes of its own key.
- A commit needs a moment with nothing in flight. Under light load those come by themselves. Writes
  are held for one only when the commit is overdue by a factor of two.
- Interrupting a write rolls back SQLite's whole transaction, so a cancelled or over-budget write
  costs a replay of the entries since the last commit. That is the code that a restart runs anyway.

## Decisions that differ from the starting design

- **No logged fence for failed retries.** A late duplicate is the only way for a refused request to be
  applied afterwards. A worker keeps one connection per origin and drops the older one with its
  requests, and refuses requests from before its leadership began, so there are no late duplicates.
- **One confirmation per pair of workers, not per shard.** A follower that stops following a shard
  sends `REFUSED` on the same connection before any later confirmation. One round trip thus proves
  every shard that the pair shares.
- **No heartbeats between workers.** 400 workers with 20 partners at 10 per second would be 160,000
  messages per second in an idle cluster. A leader times out a follower only while it waits for it; a
  follower probes its leader when a coordinator or the primary suspects it.
- **Timeouts use running time.** The clock advances by at most 30 ms per tick, so a worker that wakes
  from a pause, or that is starved of CPU, does not accuse its peers.
- **Equal logs keep both placements after a full restart.** Making the better log the only active one
  and repairing the other would turn every restart of the cluster into 64,000 repairs.
- **A leader proposes its own handover**, after both logs are equal. If the follower proposed it, the
  old leader could hold a tail that the new one lacks, while staying active.
- **Large entries are logged in 256 KiB fragments**, so that a bulk load neither delays other shards'
  syncs nor sits in front of a confirmation for longer than the failure timeout.

## Stalls that the first tests missed

| found by | stall | cause | fix |
|---|---|---|---|
| black-box checker | Deleting a reference row slowed all transactions of a shard while any one was open. | Its wait for open transactions asked for the whole shard's lock, to which newcomers yield. | A fence waits for the transactions that it first saw, and locks nothing. |
| review | A transaction that idled after exactly its 65th write blocked the shard's reads. | It became too long to evict while the file had uncommitted rows, so neither the connection nor a snapshot was usable. | Commit the file at that point. |
| review | A large `RETURNING` result was written again by every commit. | Results are kept for retries. | Rows above 1 MiB are not kept; a retry gets `08007`. |
| review | Committing a long prepared transaction after a failover blocked reads. | It went through the replay, during which the state is unreadable. | It runs like a long write, beside snapshot reads. |
| review | A throttle could outlive its repair, and a held read could miss its release. | Each was reset on only one of two paths. | Reset on both. |
| 21,000 placements on a worker | False failovers while every shard was opened. | Suspected: the polls of every 10 ms tick shared one queue with requests and acknowledgments. | Ticks have their own queue. Saturating all cores still causes false failovers. |
