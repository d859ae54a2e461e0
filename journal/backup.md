# Backup and restore

## Problem

With two placements, a second disk failure during a rack's restore loses data, and a mistaken `DELETE` reaches both copies. A
backup must lose at most seconds, restore 64,000 shards to one consistent point, and never hold traffic. Options without a number
were rejected by reasoning.

## What a restore point is

| option | result |
|---|---|
| Log a barrier entry on every shard | 64,000 entries and open files for each point, mostly on idle shards. |
| Each worker's wall clock | Skew splits transactions, and replay fails if a write's predecessor is dropped. |
| A Raft index alone | Consistent and free, since timestamps start with it. But workers learn an index up to 400 ms late, so it cannot separate a mistake from the write just before it. |
| **A Raft index, trimmed by a commit time** | Chosen. The time travels with the logical clock and only rises. It costs 10 bytes in each entry and a clock read for each batch. Without that propagation the simulator's restores fail with digest mismatches. |

A clock that jumps ahead raises every commit time. So a restore always includes the indexes that were proposed a session lease plus 2 s
earlier. No statement can start on such an index after the restore's time, because its coordinator would have no lease.

## Metadata changes in a restore to a time

A new constraint or a deleted reference key depends on the writes that its validation saw. The first design therefore included every write
with an index before the last metadata change. Simulator seed 6082866 at `ef9f7c7` showed the fault: partitioned nodes stamp later writes
with such an index too, so a restore had a write that began after its time. The margin was also a fixed 5 s, which a longer lease exceeded.

| option | result |
|---|---|
| Trim those writes by time anyway | A write on a clock that is ahead is dropped, and the restored rows violate the new constraint. |
| Record the highest commit time that the change saw, and raise the cut to it | Consistent, but the fastest clock then adds writes that began after the time. Adding the mistake is worse than missing a write within the skew. |
| **Record that time, and treat the change as a write that committed then** | Chosen. One rule now cuts writes and metadata, and it is closed under dependencies. It costs one integer in the Raft command, the image and each archived point. |

The coordinator's loop already merged the commit time of every response. Two gaps were left. A leader that had logged nothing since a restart or
handover answered reads with a time below its shard's, so it now inherits that time. Slices of an index build have no timestamp and were replayed
after the writes that they had read were cut, so they are now cut with them. We found both by reading, and no seed failed without them.
The scenario missed the first because removing a key logs a schema change on every shard, which raises the time anyway; it now also makes a reference write that only reads the shard.
The second leaves wrong entries in a hidden index, which the restored cluster drops, so a unit test of the shard builder covers it.

## Where the log goes

A file for each shard would need about 25,000 syncs per second at full size. One for each worker needs 800, and a shard's restore
then scans its leaders' files. A segment has a fixed set of shards, so its first record says whether to read on.

The archive pins no log. A pinned log beyond `log_retention_bytes` speeds checkpoints up, so a hung mount would have slowed traffic.
A gap instead starts a new chain with a new image. A new leader reads its predecessor's position from the archive, which needs no
message between placements. Directory access has its own threads, and no descriptor outlives a job, because `close` can hang too.

## How a shard comes back

A restore order reuses the distrusted state and the acceptance of a loss, so failover needed no new case. Each worker builds one
placement, and repair the second. Shard ids are kept, because replay mixes them into random values.

## Faults on the way

- `Result<std::optional<T>>` built from `std::nullopt` held no value. The first symptom was a crash inside SQLite, and we wrongly suspected a race in its initialization.
- The simulator found a restarted worker deleting the new attempt's scratch file as a leftover. Each attempt now has its own name.
- `wait_for_backup` required the latest backup to be complete, and timed out when the next one always began first.
- The workload's ledger showed half a transfer before any restore. A deciding leader delivered an uncommitted decision after 3 s without its follower and the primary. It now waits for the commit.
- The first scenarios for that cut the coordinator's power as it sent `COMMIT`, which also dropped the packet, so they caught no mutation.

## A trial from the docs

We ran the procedures for a backup, an undone `DELETE` and expiry on two local clusters, with only the commands of the docs. All worked, and
three things were missing. A restore to a time one second earlier was refused, and the docs said to choose another time, where waiting
was enough. The directory has mode 0700, so machines that share it need one user id. Copying rows back had no command.

## Expiry

| option | result |
|---|---|
| Sweep each table without an index | At full size a daily pass reads 6.4 TB on each worker: 74 MB/s. |
| One `DELETE ... WHERE old` for each shard | It locks the whole shard for as long as the backlog takes. |
| One write for each row | 23,000 more writes per second, against the traffic's 30,000. |
| **Read 256 identities from an index, delete 8 at a time** | Chosen: 2,900 writes per second. Eight rows miss about as many pages as a short statement may wait for. |

Coordinators drive it through ordinary requests, so it needs no new message, entry or recovery.

## Measurements

`bench/compare/compare.py --parcels 200000 --rate 8000 expiry backup-kill-rack`, on a 32-core machine that other builds and tests
shared. Its load average was about 15 at the first run and about 60 after the others, so the tail latencies prove nothing either way.

| figure | three runs |
|---|---|
| slowest request through a rack kill beside continuous backups, ms | 44, 168, 118 |
| failed requests | 0, 0, 0 |
| restore of 366 MB onto 3 workers, s | 1.3, 0.7, 1.7 |
| expired rows per second on 6 workers | 2,673, 580, 961 |
| p99 without and with expiry, ms | 19 and 15, 60 and 78, 14 and 134 |

With 2,001 tiny shards and no load, in one run: the first backup took 2.6 s, the restore point was 1.8 s old, and a restore took 3.5 s.

On an otherwise idle 8-core machine at 15,000 operations/s, single runs: the slowest request through a rack kill took 77 and
59 ms beside backups and 52 ms without, and 359 ms through a paused rack beside backups, which has no control. Expiry removed
3,205 rows/s, and raised p99 from 8.1 to 9.9 ms.

At `01d512e` we alternated runs with and without backups, at 5,000 operations/s on 100,000 parcels, on the shared machine at a load average of 20 to 40.
No request failed. We did not find out why two pauses without a backup were slow.

| slowest request, ms | without backups | beside backups |
|---|---|---|
| a rack is killed | 27, 36, 47 | 38, 21, 68 |
| a rack is paused | 336, 445, 55 | 43, 68, 46 |

## A silent rack beside backups

At da1354e on an idle 32-core VM, `compare.py --parcels 100000 --seconds 6 --rate 50000 backup-pause-rack` had no failed request. The
slowest took 52, 55 and 52 ms.
