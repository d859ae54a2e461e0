# Control of running statements

## Problem

An operator could not see which statement held a lock, stop it, or cap a role's statements. Sessions live on several threads of several
coordinators and move between threads, and a short statement costs only microseconds there. Options without a number were rejected by reasoning.

## How an observer reaches a session

| option | result |
|---|---|
| Each session publishes its state in shared memory, as in PostgreSQL | Every statement copies its text and writes a cache line that others read. |
| Coordinators report sessions to the primary | The view is stale, costs traffic when nobody looks, and fails during an election. |
| Use the Raft members' connections | Learners are not connected to each other, and megabytes of query text would delay heartbeats. |
| **Ask the owning loops, over a connection for each request** | Chosen. A session does nothing for it. One request type serves the view, both functions and the protocol's cancel request, which therefore now works behind a load balancer. |

A pid has its coordinator's rank in the high bits, so a signal goes to one coordinator. A session between two threads belongs to
neither, so a request repeats until the session has arrived or ended.

## Where the query text comes from

The cached plan has a text, and was the first idea. But simple queries that differ only in their literals share a plan, so it would
show one role's values as another's. The input buffer is right, but is reused as soon as the session is idle, and the last statement of an idle
transaction is what an operator needs most. So the stream swaps that buffer with a spare one, and copies text only if half a message
follows it or the buffer is over 256 KiB. A prepared statement is kept by its pointer.

## Ending a session

Closing the connection at once with `57P01` would tell a client that nothing was applied while its write still commits. So a busy session is cancelled first,
and gets its statement's true outcome. After 2 s, for a client that reads nothing, the connection closes with no code.

## EXPLAIN ANALYZE

The executor reports only the end of each step before the last. The single-shard path therefore has no new branch, and is what gets measured.
The price is that the first step includes the wait for table locks, and the last the commit. Times of single shards would need a field in every response.

## Cost

A statement pays for two clock reads, two additions in the histogram and a comparison. We pipelined 400,000 `SELECT 1` on one connection, alternating
`c573eeb` and `01d512e` on a shared 32-core machine, and divided the coordinator's CPU time. The second commit also has advisory locks and deferred constraints.

| version | µs per statement, five runs |
|---|---|
| before | 2.35, 2.30, 1.50, 1.42, 2.15 |
| after | 2.43, 1.88, 1.60, 1.52, 2.23 |

Other load moved both, but four of the five pairs differ by 0.08 to 0.10 µs.
