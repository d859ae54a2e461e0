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
