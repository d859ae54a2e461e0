# Lock queues under overload

**Problem.** A shard's work for each request grew with its waiters, holders and open transactions, so overload fed itself:
[L2](bugs/lock-waiters-starve-commit.md), [L3](bugs/open-transactions-slow-every-request.md) and [L5](bugs/skip-locked-copies-lock-table.md).

## Decisions

The rejected options were reasoned about, not built.

| question | chosen | rejected |
|---|---|---|
| Holders of a tag | A list of up to 16, and then groups by modes. | Counts by mode: a request also needs its own modes and its blockers. Groups from the second holder on: ten times the memory for each parent row that two loads share. |
| What does a waiter wait on? | The first of its locks that conflicts. | All its tags: 20,000 entries for one statement. A blocking transaction: each commit would move the whole queue to the next holder. |
| Who gets a released lock? | The earliest waiter whose modes are free, ahead of later requests. The next one runs only if they still are. | Granting the lock at the release: a statement learns its locks only by executing again. A strict queue adds waits that deadlock probes do not follow. |
| Timeouts, reports, probes, idle blockers, stale metadata | The same check as before, at 5,000 waiters a second, but for each at least every 250 ms, and within a budget for each tick. | An event for each: a forgotten one would be a hang, where it is now a delay. |
| Repeated deadlock probes | Every 20 ms for a transaction that another waits for, and up to each second for the others. The first is immediate. | None from a transaction without locks: only its coordinator knows that. |
| Reservations | Each lasts until its request's next attempt. A waiter behind a conflicting one makes none. | Rebuilding all in each pass, which needs a pass over all waiters. |
| Commits | Their own queue, ahead of statements. | Passing a stalled statement too: each commit could evict a long transaction whose writes have just been repeated. |

Fences, requests that yield, and exclusive requests that may pass a holder of other tables have no single tag to wait on. They run again after each tick and each end of a transaction.
A tick does not wake them while a request from before the last such wake is still queued.

## What remained after that

Eight statement shapes on one hot row, with 15 and 4,095 clients, showed three more costs.

| cost | fix | evidence |
|---|---|---|
| Coordinators took waiters for load, and told all loops on the path to collect batches. That delayed each message of the holder by up to 2 ms. | Behind four others, a waiter reports at once. A reported call counts neither for the batch interval, nor for the send interval, nor against busy polling. | With 400 waiters in the simulator, the suggested interval was 822 us, and is now 0. |
| `UPDATE ... WHERE id IN (...)` over several shards, in a block, reads a snapshot. Each waiter found its row changed, ran on a private view, restarted, and went to the end of the queue, up to 8 times. | A write that has queued takes its locks before it restarts, and keeps them. Only plans with one step on fixed keys of several shards do that: with a `LIMIT`, two statements could each keep the row that the other needs next. | 40 waiters in the simulator restarted 244 and 255 times, and now at most 80. With 4,095 clients on a loaded machine: 2 transactions/s before, in two runs, and 97 after, in one. |
| With 12,000 waiters, the profile showed periodic checks, reports and keep-alives. | A queue of over 1,250 skips a check for up to 2 s while its lock changes holders. Keep-alives leave at common instants. Transactions are in a B-tree. | Not measured apart from the noise. |

With `SELECT ... FOR UPDATE` and an `UPDATE`, 4,095 clients then still had 41 to 64% of the rate of 15, in four pairs of runs. Each of 15 pgbench processes polled 273 sockets for each answer.
With 63 processes the ratios were 79, 56 and 148%, so the noise hides how much of that gap is the server's.

## Claims on several shards

Consumers of a `SKIP LOCKED` queue on several shards all race for its first row, and the losers restarted within 20 ms. A loser now also waits for a random part of its statement's age, up to 2 s.
That needs no shared state, and adapts to the number of consumers. It favours new statements, so one can still lose until `request_timeout_ms`. A queue of claims on each coordinator would be fair, and was not built.

| claims/s on 4 shards, at a load average of 180 to 290 on 32 cores | 8 consumers | 63 | 1,008 |
|---|---|---|---|
| before | 228, 276 | 151, 196 | 32, 20 |
| after | 295, 288 | 313, 287 | 175, 174 |

That is 60% of the peak, short of the goal of 70%. `ClaimsOnSeveralShardsBackOff` counts the restarts of 400 simultaneous claims: 42,000 and 46,000 before, and 3,300 to 4,300 after.
A single consumer still pays [the round trip of a snapshot](bugs/skip-locked-locks-whole-queue.md), which proves that the row that it locks is the one that it selected. Comparing the columns instead was not tried.

## Measurements

`compare.py --parcels 1000 many-clients` with `busy_poll_us=0`, three alternating runs, on 32 shared cores at a load average of about 150. That load slows each hop, so the rates are low and noisy. The clients are closed-loop.
All sums were right, and no client failed. The two binaries also differ in all other changes since e8f966f.

| transactions/s | e8f966f | fa98d5e8 |
|---|---|---|
| uneven keys, 6 clients | 462, 599, 551 | 579, 631, 480 |
| 189 clients | 2,305, 2,504, 2,191 | 2,605, 2,440, 2,633 |
| 4,095 clients, the peak | 7,101, 6,206, 5,646 | 6,433, 7,697, 7,190 |
| 5 s after a failover | 71, 374, 141: 1 to 6% | 5,010, 6,416, 6,064: 78 to 84% |
| hot row, 6 clients, the peak | 138, 145, 134 | 186, 186, 180 |
| 189 clients | 128, 141, 124 | 139, 181, 133 |
| 4,095 clients | 64, 47, 59: 32 to 47% | 119, 140, 149: 64 to 83% |
| 5 s after a failover | 36, 33, 50: 23 to 37% | 125, 142, 134: 68 to 76% |

So the hot row missed the goal of 70% in one run of three. A clear cause was not found: the profile is flat, and mostly wake-ups.

The first version of the transfers gave the busiest key 5.6% of them. The rate then fell for many seconds while clients gathered behind that key, which a short step cannot measure, so it now has 2.2%.

The parcel mix on four cores, in one run: 59,400 operations/s closed-loop with 4,095 connections, and 52,800 when twice that was offered open-loop, with no failed request. CPU time for each operation rose from 62 to 67 us.

## Open

- Only writes of fixed keys keep their turn when they restart. Other statements with a snapshot still restart up to 8 times behind a hot row, and then lock its key.
- A waiter with thousands of blockers, as behind `FOR KEY SHARE`, probes each of them.
- At 12,000 clients, three times `max_connections`, a hot row kept 29% of its rate in one run, before the three later fixes. That was not measured again.
- On a quiet machine ([figures](../docs/performance.md#thousands-of-clients)), uneven keys reach only 55 to 56% of their peak after a failover, which misses the goal. The paused worker's shards then have
  witnesses or are under repair; whether that is the cause was not measured. The hot row with 6 or 189 clients is 2 to 18% slower than on e8f966f, for a cause that is not known.
