# Multi-shard writes, COPY and commit on the coordinator

## Lock order

Two statements that lock the same shards in parallel can deadlock, although PostgreSQL would run both.

| option | why not |
|---|---|
| Lock one shard after another | One round trip per shard: 173 s for 64,000 shards at 2.7 ms (calculated). |
| Lock in parallel, and let deadlock detection abort and retry | Under contention a large statement repeats its work, and every COPY deadlocks with every other. |

Chosen: try all shards in parallel with a lock timeout of 5 ms. After a conflict, abort the shards
above the first conflict and wait in shard order. A statement never waits for long on a shard while it
holds a later one that it locked itself. A small statement travels with its lock request, so the
uncontended case takes one round trip; a large one locks first, so no heavy work is undone.

## COPY

Rows are split by shard into a spool that keeps 16 MiB in memory. Locks are taken only after the last
row, so a slow client holds nothing, and the spool can be loaded again after a failover. The price is
that loading does not overlap with receiving, and that COPYs into the same shards run in turn.

`load_data URL 24 2000000` (22 million rows, eight streams, foreign keys on) took 46.9 s, or 470,000
rows/s, in one run on a 32-core VM at a load average of 65. Coordinators used 19 CPU-seconds and at most
311 MB. Workers used 371 CPU-seconds, mostly in SQLite's B-tree code, and up to 2.1 GB each. The goal of
900,000 rows/s was not reached, and a worker's memory is far above its cache.

A worker reports a violation for a whole batch. To name the line, the coordinator keeps each row's input
position (about two bytes), and bisects the failed batch inside the doomed transaction.

## Retries

A statement outside a transaction block that loses a leader or a deadlock runs again up to ten times,
with its original priority. Its rows go to the client only after the commit, which makes that safe. A
streamed read cannot take its rows back, so the coordinator hashes what it has sent, skips the same
prefix from the new leader, and fails with 40001 only if the hashes differ.

## The commit's three syncs

An update of three rows on three shards was the worst shape beside PostgreSQL, at a fifth of its rate. Half of the server cores
were idle with 32 clients, and one client needed 2.7 ms. So the limit was latency: prepare, decision and commit each waited
for a sync on two placements. Updates per second, 12 server cores, three alternating runs:

| | 1 client | 32 clients | 256 clients |
|---|---|---|---|
| three syncs | 368 / 351 / 446 | 8,482 / 7,382 / 7,967 | 21,122 / 18,068 / 19,070 |
| and `FORGET` waits to share a later sync | 415 / 365 / 381 | 8,205 / 7,307 / 8,131 | 24,041 / 18,427 / 18,653 |
| and the last sync follows the acknowledgment | 593 / 553 / 583 | 10,083 / 9,345 / 10,623 | 19,151 / 21,459 / 26,956 |

We guessed that the sync of each `FORGET` competed for the disk. Delaying it gained nothing, so it is not kept. The third row is
kept. The decision is durable, so only visibility needs the last round. A leader that has applied the commit shows it. A later
leader may lack the entry, so it holds reads of the keys of the prepared transactions that it recovers. The coordinator repeats
the request to learn that the commit is durable, before it lets the decision go.

Two designs were rejected on paper:

- Acknowledging right after the decision saves one more round trip. But every read would wait for prepared transactions, and a
  dead coordinator would stall all scans of a shard for seconds.
- Counting a transaction as committed once all shards have prepared needs one sync. It adds a prepare and a notice per shard to a
  path that is limited by CPU at 256 clients, and each later read of those keys would wait for the two remaining syncs.

The shape stays below one unreplicated server: it logs six entries on two placements each, where PostgreSQL writes one commit.

## Fewer messages

With 32 clients on six cores, over half of the profile is the kernel's sends, wake-ups and syncs. An update of three shards took about 32 messages between
nodes, without its batched cleanup. Each row below alternated with its predecessor, in updates per second:

| change | messages | 32 clients, before | after | 256 clients, before | after |
|---|---|---|---|---|---|
| The write also prepares, and needs no proof of leadership, because no client sees its result before the commit. | 22 | 3,103 / 2,966 | 3,198 / 4,082 | 6,550 / 6,904 | 7,379 / 7,612 |
| An answered `COMMIT_PREPARED` goes to the follower with the next entry, or at the next tick. | 18 | 3,476 / 3,342 / 2,870 | 4,367 / 3,994 / 3,546 | 8,855 / 8,673 / 6,906 | 8,882 / 9,377 / 8,115 |

One client gained nothing. The deciding shard is written first, so the four round trips remain. If all were written at once, a prepared shard could ask it
before it knows the transaction, abort, and then see it commit. For the same reason a statement that restarts takes a new transaction id.
Writing the deciding shard last, together with the decision, would save a round trip and two messages. It needs a fence against that race that survives a failover, and was not built.

Half of PostgreSQL's rate is out of reach for this design at 32 clients. A single-row update ran at 13,000/s there, so three replicated writes
allow about 4,300/s, and PostgreSQL made 21,700 of the three-row updates.

## Bugs found

| symptom | cause |
|---|---|
| Found while reading the worker, after a stall in the transfer test: a paused coordinator could hold a hot key for 5 s per waiting client. | Each retry of a blocked request counted as activity. Now only messages do. |
| That stall itself: no commits while one coordinator was paused. | The test. Its clients left a killed coordinator and never returned, so all were on the paused one. They now rotate. |
| A coordinator crashed when a worker restarted (simulator seed 199, and a power loss of all nodes). | Closing a connection opened another, which resized the vector being iterated. |
| Found by reasoning: a coordinator paused in mid-commit could commit on one shard before a TRUNCATE and on another after it. | Shards apply schema changes lazily. PREPARE and COMMIT now carry the schema version, and are sent under a newer one only within the same session. |
