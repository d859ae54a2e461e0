# A sole placement's rollback must be visible

## Problem

Three of 100,008 simulator seeds (30447, 88652 and 99030 at `b8474eb`) lost an acknowledged write with no error. A shard's only
active placement acknowledged it, every machine lost power within 160 ms, and that worker returned with an older disk. The only
record of the newer log position was in the coordinators' memory. The starting design accepted this as a limit, and at first so
did we. But the shard then answers reads without the write, which is a wrong answer.

## Options

| option | why not, or cost |
|---|---|
| Ask an operator whenever a coordinator's memory of positions is lost | Every total power loss during a repair would need a person, although nothing was lost. |
| The coordinator syncs the position to its own disk before it answers | One sync and no message. But that coordinator may be down, or have lost its disk, when the worker registers. Registration would have to wait for all three. It also misses decisions that workers learn from each other. |
| The coordinator proposes the position, and holds the answer | Reads also reveal entries, so the worker would still have to know which ones are covered. |
| **The worker does not count an entry as committed until Raft has stored a position that covers it** | One Raft commit after the local sync. Everything that waits for the commit LSN is covered: writes, reads, errors and decisions. |

The position is requested only after the sync. Sent in parallel, it could be stored although the sync never finished, and a
plain power loss would then look like an old disk.

A leader also waits from the moment that it proposes its follower's removal. The follower may go on acknowledging entries until
the proposal commits, and the position inside the proposal does not cover those.

The primary stores the requested positions of all workers in one round, at most every 2 ms, so its work does not grow with the
number of degraded shards. A shard with two placements sends nothing.

## Evidence

The scenario `restart_all_with_old_sole_placement` has a violation in 27 of 32 seeds without the rule `store_sole_position`, and
in none with it.

100,002 seeds at `e915048` then had no violation.
