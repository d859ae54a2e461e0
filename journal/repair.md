# Repair: a snapshot, the log, and a cutover that does not hold writes

## Problem

The textbook repair locks a shard, its co-located shards and its reference tables for the whole copy.
It is kept as `repair_mode = 'block_writes'`. The online repair has to close the gap between the end
of the copy and the activation without such a lock.

## The copy

The starting design froze the file by suspending checkpoints, and spooled entries on the target. Two
things made that unnecessary:

- The page store gives copy-on-write snapshots (`storage-engine.md`), so nothing is suspended, and a
  long reader cannot delay a repair.
- The source's log holds the entries anyway. Pinning it is one number, while a spool is a second
  write path with its own recovery. The target catches up through the code that every follower runs.

A placement that returns reports the (epoch, LSN) of its file. If the source's history has the same
epoch at that LSN and its log reaches back, the copy is skipped. The target first drops its own log
beyond the file, which removes any unacknowledged tail without searching for the common prefix. It later
had to keep that prefix: see `rack-loss.md`.

## The cutover

| option | writes wait for |
|---|---|
| Hold writes, drain the target, commit the activation, release (starting design) | the drain and one Raft commit, or an election if the primary dies |
| Make the target a required replica first, then propose | the drain only |

We chose the second. From the moment the target is required, no write is acknowledged without it. The
activation is proposed once it also holds everything from before that moment, and writes flow while
Raft decides. If the target fails while the outcome is unknown, the source must keep waiting for it
until it has committed a new epoch with the old active set.

One case was found on paper after the code was written: a storage fault destroys the leader object, and
a sole placement then creates a new one, which would not know that an activation is undecided and
would acknowledge alone. A placement that has proposed anything now stays faulty until the epoch
changes.

## Catch-up at the brief's size

`tests/cluster/test_catch_up.py` with `KINTSUGI_CATCH_UP_MEGABYTES=200` and
`KINTSUGI_CATCH_UP_SECONDS=180`, at commit be3a9dc, copied 211 MB in 185 s. Meanwhile the shard took
73,617 increments and 2,494 rounds of inserts, updates, deletes, reference changes and two-phase
commits, with a TRUNCATE and a schema change every five rounds. The target already held every entry
when the cutover began, so no write waited. The placements matched, and after the source was killed the
target's tables equalled those of a PostgreSQL that had run the same statements.
