# Keeping long work away from short statements

## The problem

In 0.3.0, point statements that take under 10 ms took seconds beside ordinary work:

| work | wait | cause |
|---|---|---|
| a regular expression built from each row | 23 to 29 s | The work budget counted SQLite's instructions, and a function call is one. |
| four reports and a killed rack | 8 s | Reports held the threads that the promotion's replay needed. |
| 1,000 tables and a restarted rack | 1.8 s, in a loop | Each `CREATE TRIGGER` scans the schema, and all ran on the event loop. |
| a million reference rows | 0.7 to 1.7 s | One message object per row at every hop, and indexes built on the event loop. |
| an `UPDATE` of two rows by another column | until its commit | It locked every shard. |

Figures below are the slowest read and write of the parcel mix at 5,000 requests/s, from the `beside-` scenarios of
`bench/compare`. All nine nodes shared seven cores of one VM. Each is one run.

## One meter for all work

`WorkMeter` is attached to the thread, so functions, collations, the binder and reference indexes charge the same budget.

| option | verdict |
|---|---|
| Read a clock in the progress handler | It cannot stop one long call, and the simulator would lose determinism. |
| Estimates only | Deterministic, and a call is refused before it starts. A wrong estimate is unbounded. |
| Both (chosen) | Estimates decide. CPU time, read once per kernel tick, ends what they miss. |

Regular expressions on workers fell to 90 ms, and on a coordinator to 23 ms.

SQLite's factoring of constants takes quadratic time. Without it, for SQL over 16 KiB, a `CASE` of 50,000 branches takes
1.6 s instead of 13 s, and delays others by 12 ms.

An interrupt of a write rolls back SQLite's whole transaction, and an ordinary error does not. So scans in writes call
`kintsugi_check_work()`, which fails once the budget is spent. Only a cascade has no such call, and is interrupted 6 ms later.

**A mistake that lost data.** SQLite 3.40 calls no progress handler while it compiles, so the meter refused its allocations
instead. During a schema reload that rolls back the transaction even for a read, and the reader ignored the rollback. Only CPU
time triggered it, which the simulator does not have. The reader now reverts, and only a cancellation refuses allocations.

## Threads for long statements

SQLite cannot return from the middle of a step. Fibers would break the thread-local accounts, and a thread for each job would give a
report of 256 shards 256 shares. `LongJobPool` parks the preempted thread instead, and rotates among statements.

- A resumed job first saw the ticks of its own wait, and yielded at once. A 20 ms report then timed out after 20 s.
- We expected `nice` to protect the event loops. Linux groups threads by session, so it protects only those of the same node.
  Six workers with seven long threads each gave 102 ms beside eight reports and 83 ms beside regular expressions. With two threads each it was
  62 and 18 ms, and with one 47 and 12 ms. A local cluster now divides the cores among its workers.
- Busy polling was a wrong guess: turning it off changed 109 ms to 102 ms.
- With 4,800 shards on four cores, eight reports still gave 833 ms, because each of their scans spent its budget on the event loop.
  After two overruns a statement's other scans now skip that attempt: 133 and 182 ms, together with the fix of the time slices.

## Reference tables

A change is now serialized once and travels as bytes, which is the same on disk. Rows lie in 32 KiB chunks that versions share. An index
returns a superset of row ids, so versions share it too, and add only changed keys.

Applying a change in the background was not enough, because every write waited for the latest reference version. A request now needs only
the version of the tables that it names or that a foreign key can read.

The first join fell to 6 ms, a restart of the primary to 16 ms, and an update of 400,000 rows to 180 ms. That change is still one message
of 16 MB, which event loops copy.

## Locks of a write without a key

The write first reads its keys from the snapshot, and then runs as if it had computed them: it locks them, and restarts if they changed.
Checking only the found rows again would save the second scan, but the restart keeps the rule that a statement sees one snapshot, and was
already tested. An open update of two rows now delays others by 43 ms. Narrowing every locking read was wrong: a postponed foreign key
check then missed the statement's own rows, which the differential test caught.

A transaction locked its shard after 512 writes, because each eviction repeats them all. It now keeps the connection for up to 15 ms at a
time, and escalates after 5,000. Beside 520 writes the wait is 6 to 22 ms.

## Triggers and compaction

Many pending triggers are copied into `sqlite_schema` and loaded once, during the migration. A restarted rack with 1,000 tables fell
from 1,772 to 179 ms.

Compaction in rounds of 4 MiB took a drop of 4 million rows from 254 to 175 ms. Each round reads all interior pages, so a large shard
waits until it is idle instead. Letting reads pass the migration took theirs to 34 ms.
Writers still wait while `DROP TABLE` frees its pages: 255 ms.

## Drops in constant time

SQLite's `DROP` reads every leaf to find its overflow pages, so the writers' wait grew with the table.

| option | verdict |
|---|---|
| Rename the table, and delete its rows in slices | Rejected on paper: it rebalances and rewrites pages that are about to be free. |
| Cut subtrees off in slices | Rejected on paper: each slice would hold the connection while it reads from the disk. |
| Remove the schema rows, list the pages on snapshots, and add them to the freelist at once | Chosen. Nothing can change a tree that no schema row names, so the scan needs no connection and survives commits. Freeing writes one page per 4 MB. |

The roots wait in a table, so a restart or a copy repeats only the scan. `dbstat` tells whether a tree has 32 pages; a smaller
one is dropped as before, because detaching reloads the schema. Beside 4 million rows, the slowest request was 66 ms for `DROP TABLE`,
39 ms for `DROP INDEX` and 46 ms for `TRUNCATE`. Reads no longer need to pass the migration, so that code is gone.

A compaction round had a budget of 6,666 page reads, which is 20 ms in memory but seconds on a cold disk. And a large shard that
had been idle for 5 s paused until all its pages had moved. Both were found by reading. Now a waiting request cancels the round after
20 ms. Cancelled rounds back off, and undisturbed ones double in size.

## Readers beside a mass delete

**A wrong measurement.** The parcel mix showed reads of 449 ms beside a delete that took 587 ms. Its waiting writes had filled all
the load generator's connections, so the reads waited in the client. Sessions that only read waited for 117 ms (1.2 million rows on 3 shards): the time for which
the shard's file commits the changed pages.

| option | verdict |
|---|---|
| Flush SQLite's pages before the write is logged | Rejected on paper: the commit stays proportional to the write, and each batch of a load would flush the same index pages. |
| Serve reads from the previous commit, and answer the write only after the new one | Chosen: 10 ms. The write's answer comes later by that commit, which the next write would have waited for anyway. |

Until then nothing may reveal the write, so requests for decisions, repeated requests and reads with a cluster snapshot wait. With the answer sent early,
the simulator reports a stale read.

## Reports on 4,800 shards and four cores

This still misses 100 ms. Without any report, the nine nodes need 3.3 of the four cores for 5,000 requests/s, and the slowest request takes 42 to 71 ms.
Each worker has 1,600 placements and keeps 1,024 open, so it reopens files all the time. Each row below is one cluster, with the slowest
request beside successive sets of eight reports.

| attempt | ms |
|---|---|
| unchanged | 171 / 207 |
| no busy polling on coordinators | 238 / 334 / 370 |
| all nodes in one session, so that `nice` acts across them | 1,073 / 1,236, and 693 / 1,155 without polling. We expected a gain, and did not find the cause. |
| long jobs pause while they and the event loop wait for a core (commit ba65d29) | 216 / 255 / 351. The reports fell from 1.35 to 0.55 cores, and the other threads took the rest. |
| `max_open_shard_count = 2048` | 210 / 116, and 143 / 106 with those pauses |
| 1,000 requests/s | 56 / 99 |

Three later runs gave 277 / 226 / 278 ms, against 3,266 / 3,246 / 3,229 for 0.3. In them 45 / 67 / 45 shards got a new epoch, and none did in 0.3.
We took those for false failovers. The logs of one more cluster, at 315 and 866 ms, had no suspicion, but 613 handovers of leadership, some shards several times.
So the leader balancer probably oscillates under overload, which may add to the delay. That was not tested.
With 24 shards on seven cores, the pauses gave 84 / 88 / 87 ms against 159 / 88 / 102 for a slightly older build. Their cost to reports
was not measured, so they are not kept.

While reading that code we found that the threads that read pages for short statements ran at the low priority of bulk work. That is fixed, and was not timed.
