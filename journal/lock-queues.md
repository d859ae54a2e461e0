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
