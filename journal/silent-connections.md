# Connections that stay open but carry nothing

## A paused coordinator's running write

A write that ran for 35 s kept its locks for 39 to 60 s after its coordinator was paused. Idle transactions were aborted
only by a waiting request, and no request runs while a statement has the shard's SQLite connection.

| option | verdict |
|---|---|
| Send workers the expired sessions | It misses a coordinator that keeps its session but cannot reach this worker. Not built. |
| Cancel a running statement whose transaction gets no keep-alive | It misses writes outside a transaction. Not built. |
| Close a connection with unanswered requests after 5 s of silence | Chosen. A pause then takes the same path as a crash. |

The worker must ping first. A coordinator that has abandoned its last request is silent too, and closing that connection
would abort its other sessions' transactions.

## Leadership that returns after a partition

Requests waited 1.8 to 5 s when leadership moved back to a rack that had been cut off. The worker's new control connection
worked, while coordinators' old data connections were in TCP's retransmission backoff. They had no request in flight, so
nothing timed them out.

| option | verdict |
|---|---|
| Close connections as soon as a worker is declared down | A worker that has lost only the primary would lose its open transactions, and a link that is cut on its own is missed. Not built. |
| Ping all workers all the time | 400 connections per SQL thread that are never idle. Not built. |
| Ping workers that are down or about to gain a role, and close after 1 s of silence | Chosen. The primary waits until every SQL thread reports an answer. |

Requiring that proof without limit would let one badly connected coordinator keep shards on one placement. So a repair
proceeds after the session lease plus 3 s, a move is abandoned then, and only leadership waits without limit.
