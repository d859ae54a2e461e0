# Snapshots that outlast their placements

## Problem

A snapshot lived in the memory of the workers that had opened it, and only the leader of that time or its direct successor could serve it. So every rolling restart ended a `pg_dump` with `40001`,
and so did a failover to a placement that had been moved or rebuilt.

A placement needs two things to serve a shard as of a timestamp: a commit from before it with the log that follows, and a proof that the timestamp includes every write that was acknowledged before the snapshot began.

## The proof

| option | verdict |
|---|---|
| Store and pass on each shard's chain of leaders | Rejected on paper: it extends the rule that [once gave stale reads](snapshot-protocol.md#what-went-wrong). |
| **Commit a Raft entry before the snapshot opens** | Chosen. Every earlier timestamp has a lower metadata index, whoever led the shard. |

That costs a Raft commit, so only `pg_dump` and `READ ONLY DEFERRABLE` transactions get it. PostgreSQL gives that word the same purpose.

## The old commit

| option | verdict |
|---|---|
| Write the old pages to a new file at shutdown, and load them at the start | Rejected on paper: a new format, which is valid only for exactly one state of the shard's file. |
| Keep removed placements, and route reads to them | Rejected on paper: a second read path without a leader. |
| **At shutdown, commit the old pages and checkpoint** | Chosen. The next process recovers as after a crash, and retains that commit as it would any other. Version 0.6 can open the file. |
| **A copy sends the old commit instead of the last** | Chosen. The log from there is pinned anyway, so the target catches up from it. |

The source names its exports in each repair's first message, so a restarted worker stores no list. The price is replay: a restart repeats every write since the export began, while the shard has one placement less.
So a file is rewound by at most 500,000 entries, twelve days of a shard at the brief's rate. A shard with one placement is copied from the old commit only if that adds a sixteenth to the copy, or 31,250 entries.

## What went wrong

- The first test drained both workers, and hung. A handover already waits for the snapshots that its successor may lack. That wait stays, because a leader does not know whether its follower has kept an export's commit.
  So a drain or rebalance moves followers during an export, and ends only after it.
- The second test had one coordinator, and stopped the two workers that voted beside it.

## Checks

`test_exports.py` runs `pg_dump` and a report through restarts and replacements of all workers; an ordinary `REPEATABLE READ` transaction beside them gets `40001`.
In 60 seeds of `restart_during_export`, 185 reads after a restart were unchanged, and 20 failed. Each of the 11 failures in the first 30 seeds had a crash during the rewind, or a limit that the simulator had shrunk:
that on replayed entries, or that on remembered epochs, which turns a rejoin into a copy. The crashes were not traced further. In 200 more seeds, 647 reads were unchanged and 55 failed.

## Not covered

A crash keeps the export only if the file had no checkpoint since it began; the other placement still has it. A restart of the client's own coordinator ends its connection.
After a restart a worker has only the latest reference rows, so a report that joins a changed reference table on the shards gets `40001`. `pg_dump` does not.
