# Metadata, locks and repair scheduling

## Snapshots

Every SQL loop routes from its own pointer to an immutable state, and every Raft entry makes a new
one. A full copy would cost time in proportion to 64,000 shards per entry, and a shared mutex would
sit on every statement. `IdTable` shares chunks of 128 shards, so a new state copies 500 pointers and
the chunks that changed. The state machine's state is that same struct, which also lets a background
thread serialize it. These options were weighed on paper only.

Shard sizes, repair progress and free disk space bypass Raft: they change constantly and can be
collected again.

The proposer computes a new group's placements and puts them into the entry. Computing them in the
state machine would make the entry tiny, but any later change of the algorithm would make replay
diverge.

## Locks

A repair's locks are not stored as rows. They follow from its stage and the catalog, so starting a
repair costs the same whether 2 or 20,000 shards reference a table, and a foreign key added during a
copy is locked too. Requests wait only for holders and for earlier requests, in log order, so cutovers
and schema changes alternate and no cycle can form.

Acknowledgments go through the primary, which broadcasts the lowest applied index of all live
sessions. Asking the peers directly saves a hop, but hangs when only the two followers are
partitioned.

With 20,000 shards on one reference table and 200 throttled repairs, the disruption was 0 to 0.0025 s
of traffic. With `block_writes` it was 20.7 to 22.1 s, and the restore took 21 to 22 s instead of 4.4
to 4.7, because the exclusive lock also serializes the repairs. `docs/scale.md` at commit 4086987 has every run.

## Scheduling

A repair is five commands: queue, start, cutover, grant, activation. Each follows an event, all
commands of one loop iteration share an entry, and queues are kept per (source, target) pair, so
finding the next repair looks at a worker's partners and not at its shards.

The grace period counts from the lost worker's last heartbeat, so a silent rack does not pay the
detection time twice. A former placement counts as back only if it has been heard after its shard
degraded; `is_up` alone would send repairs to a rack that went silent 300 ms ago.

A worker that accuses live peers in several racks is held back for 0.7 s. The rule counts racks, not
peers, because a silent rack still looks alive to the primary when its peers accuse it, and delaying
those proposals would add directly to the disruption.

## Placement

Workers form a ring in which racks alternate, and partners are the nearest workers of other racks.
The unit test shows, for 400 and 1,000 workers with 64,000 shards, at most 20 partners per worker and
placement counts within 2 of the mean.

## At the target size

One run each with 400 and 1,000 workers, on a machine that other jobs kept at a load average above 60;
`docs/scale.md` at commit 4086987 has the figures. The metadata was not the limit: 64,000 shards were created in about
1 s, a rack's 6,700 placements were inactive in 0.32 and 0.36 s, and no repair was abandoned.

What went badly:

- The first attempt loaded 200,000 parcels, and that took 264 s. Each COPY is a two-phase commit with
  thousands of participants, and creates their files. The benchmark now loads 20,000.
- The first count after a restart opens 64,000 files and saturates the machine. Workers were then
  silent for over 300 ms, and about 4,400 placements failed over needlessly. All caught up again.
- During the restore, unaffected shards were as slow as affected ones (p99 1.1 s at 400 workers, 6 s
  at 1,000). The likely cause, not profiled: the concurrency limit is per worker, so up to 1,520 and
  3,800 repairs ran at once on 32 shared cores. A cluster-wide limit would help one machine and harm
  separate ones, so none was added. `repair_concurrency = 1` was not tried.

All three were profiled later: see [cost-per-shard.md](cost-per-shard.md) and
[false-failovers.md](false-failovers.md).
