# What a shard costs, when there are 64,000

## Problem

The first run with 400 workers and 64,000 shards (4086987, on a busy machine) took 264 s to load 2.2 million rows and 14.9 s to
count them. It spent 2.3 ms of CPU per operation, against 68 us with 24 shards, and reference writes took 4.9 s at p99.

The guess was that opening connections, and checkpoints and syncs of tiny files, cost that. It was wrong: a worker's 320
placements all stay open, and no checkpoint had run yet. The 68 us was also the wrong comparison. It is measured at saturation,
where one wake-up and one sync serve dozens of requests. At the target's 300 operations/s per worker nothing is batched, and **24
shards cost 680-770 us per operation too**.

Unless a section says otherwise, figures are from a quarter of the size (100 workers, 16,000 shards, 550,000 rows) on an idle
8-core VM, one run each.

## Ticks

A placement with an uncommitted file or an open transaction was polled every 10 ms. A cold shard is committed a second after its
write, so each write cost 200 polls of cold memory. The top user-space entry of the profile was `GetUncommittedBytes`. Such work
now waits for the 450 ms heartbeat, and only a placement for which a request or a repair waits is ticked.

| us per operation, 12 workers, 3,600 operations/s | 24 shards | 1,920 shards (320 placements each) |
|---|---|---|
| 4086987 | 678 | 894 |
| c7fde2a, which also has other changes to storage | 767 | 739 |

## COPY

| bottleneck | how it showed | change | gain |
|---|---|---|---|
| 256 requests in flight | By reading: fewer than one per worker, in each of four phases. | 4,096 for requests without rows. The lock phase starts at 256 and grows with each grant. | Not timed alone. |
| Deadlock probes | A coordinator peaked at 0.7-3.8 GB while the workers idled. Each shard on which one COPY waited sent a probe every 20 ms, and each probe went to every request of the other COPY. The wider window made that much worse. | The same probe is relayed to at most 32 shards per tick, on average. | 0.1 GB. Together with the next row, 57 s became 19 and 17 s (2 background threads, small pages). |
| One background job for each shard's spilled rows, one after another | By reading. | One job reads 1 MiB of consecutive shards. | Not timed alone. |
| False failovers, which abort the COPY | [false-failovers.md](false-failovers.md) | | 25 and 26 s became 14.6 and 14.5 s. |

What is left is the creation of the files. A COPY still needs several rows per shard to pay for its two-phase commit.

## A commit with 55,000 participants

With 1,000 workers the load failed twice with `08007` after about two minutes. I first blamed only the
[starved coordinators](false-failovers.md), and a smaller load passed after that fix, but the full one failed again. If a commit
takes over 3 s, the deciding worker delivers the decision itself. It sent all requests at once, and searched all of them for each
route that arrived: about 3 billion steps on its event loop. Its follower would take over, with the same decision to deliver.

Deliveries now have 64 requests in flight, and routes are looked up by shard. Killing a coordinator after it decided a commit of
20,000 shards made 10,953 placements inactive before, and none after. The load with 1,000 workers then finished, in 116 s.

## Windows and the worker count

With 1,000 workers the load took 106 s and `ADD CHECK` 20 s, against 31-36 s and 4 s with 400. There were three guesses.

| guess | test | result |
|---|---|---|
| The first touch of a VM's memory | Zeroing new pages was 27% of a new VM's first load. | The next load took 17 s, not 21. A small part. |
| The earlier run with 1,000 workers had fewer parcels, so `ADD CHECK` created most shards | 250 workers, with 5,000 and with 50,000 parcels | 8.9 and 11.3 s against 3.3 and 4.0. True, but the full data were as slow. |
| The shared disk | 250 workers, a disk capped at 2,000 operations/s, and a quarter of each window | 18.7 s, as at full size. |

A statement kept a fixed number of requests in flight: 256 reads, 2,048 fences or 4,096 commit requests. With 1,000 workers that is
at most four per worker, so group commit had little to group, and the number of syncs grew with the workers. The window is now at
least 32 requests per node. On the capped machine, one run each:

| | fixed: s | disk writes | 32 per node: s | disk writes |
|---|---|---|---|---|
| load | 47.5 | 72,000 | 26.0 | 30,000 |
| count | 0.60 | | 0.32 | |
| first count of a new column | 34.8 | 70,000 | 5.5 | 10,000 |
| `ADD CHECK` | 18.7 | 36,000 | 3.4 | 4,600 |
| delete a referenced row | 18.2 | 34,000 | 6.2 | 4,900 |

At full size with 1,000 workers, the load fell from 106 to 35 s, the first count of a new column from 9.3 to 4.5 s, and `ADD CHECK`
from 20.3 to 2.8 s (67454f7 and d5cd706, one run each). That includes [cheaper waiting](false-failovers.md#the-rest-were-the-disk)
and changes to storage.

Responses with rows need a bound on their memory. The planner could mark results of a fixed size, but that misses selective filters.
Instead a read's window starts at 256, and grows with the responses while the largest one so far, times the window, fits in 4 MiB.
That is an estimate and not a hard bound: it relies on shards being hash partitions.

## Creating and migrating a shard

Half of the time to create a placement was SQLite's parser, mostly on triggers, and a quarter was page faults. The NOT NULL and
CHECK triggers held a VALUES list of all messages. They now hold that statement as one string, compiled only for a violation. A
new shard also skips the triggers that a later version drops. CPU per shard, both placements, on a busy 32-core VM:

| | before | after both |
|---|---|---|
| create | 3.5 ms | 3.1 ms |
| first insert into two tables | 1.55 ms | 1.31 ms |
| `ADD COLUMN` | 2.3 ms | 1.5 ms |
| memory of a worker with 320 new placements | 131 MB | 114 MB |

I had expected a factor of two. The rest is flat: of about 240 KB per placement, the parsed schema is 40% and pages are 40%.
SQLite cannot share a schema between connections. So two changes avoid the work instead:

- **Reads of unwritten shards** run on one empty database per group. A count over new shards costs 0.05 ms per shard, not 3.1.
- **Column changes are spread over time.** Every shard used to migrate at its next request, and then prepare its statements again:
  about 190 CPU-seconds within two seconds at full traffic. On 20 machines the median latency rose from 25 to over 400 ms. A
  statement that does not name the new column now runs on the old schema, and each worker migrates five shards per second. Only an
  error's detail can tell the difference, so a failed write migrates and runs again. A transaction migrates at once, because a
  later migration would change the digests of its writes. Matching SQLite's "no such column" error instead of the text was
  rejected: an unqualified name could resolve to another table's column. From c7fde2a to 3f169b9, the count after `ADD COLUMN`
  fell from 5.2 to 0.4 s, and the median latency in the second of the change from 2.6 to 0.8 ms (before it: 0.96 and 0.61 ms).

Delaying the follower's replay would have shortened the first count too. It only moves the work behind the timer, and was not built.

## Thousands of tiny repairs

A repair costs 4-8 ms of CPU however small the shard: a connection, a file, several syncs and five Raft commands, with no entry in
the profile above a sixth. The rate controller counts bytes, so it did not slow them, and 1,600 repairs saturated the machine for
two seconds. The primary now starts a quota per tick, which halves while its machine has more runnable threads than cores.

| | restore | disruption | p99 during it | p99 of reference writes |
|---|---|---|---|---|
| no quota (bf09baf) | 4.0 s | 0.022 s | 77 ms | 717 ms |
| quota, and 2 background threads per worker (c7fde2a) | 5.9 s | 0 | 12 ms | 25 ms |

The minimum, 320 starts per second, bounds the delay at 20 s for a rack. On separate machines the quota [was later replaced](small-shard-restore.md).

## Schema history

Each `ADD COLUMN` added the table's row triggers, about 4 KB, to the metadata for good. Dropping old versions would need every
shard's version, and a shard can be idle for years. Instead the definition of a trigger is removed 16 versions after it was
dropped, and its step is marked so that no migration stops between the two. Table and index statements stay.

## Checkpoints

Shards that are loaded together would all have reached the checkpoint age of five minutes together, with three or four syncs
each. A worker now starts about two of those per second. This was found by reading, and not measured.

A closed shard keeps its descriptor until its checkpoint, so a worker with 3,200 placements held 2,981. Closed shards beyond
`max_open_shard_count` are now checkpointed at once: 1,994 descriptors, and 1,532 instead of 1,433 us per operation at that size.

## Triggers that wait for a write

The first count after `ADD COLUMN` or a restart took 7-11 s at full size. With 4,800 shards the migration's profile was led by
SQLite's parser and by freeing its trees: `CREATE TRIGGER` parses a trigger twice, and `ALTER TABLE` parses all others again. Yet
followers and recovery replay nearly every write without triggers.

| option | outcome |
|---|---|
| Keep a trigger as text in a table until a write needs it | Chosen. The table and the schema change in one SQLite transaction, so every rollback keeps them consistent. |
| Temporary triggers, created at each open | Rejected on paper: every open of a written shard would parse them twice instead of once. |
| Copy the pages of a migrated template | Rejected on paper: SQLite still parses the whole schema once, which is most of the cost. |
| Answer a read of the new column through a view with its default | Rejected on paper: it helps one statement, and nothing in a restart. |

40 workers and 6,400 shards on 20 cores, alternating; the workers' CPU time for both placements of a shard. "After" (6664cca) also
has the next section's change.

| | before (67454f7) | after |
|---|---|---|
| load, ms per shard | 3.9 / 4.6 / 4.6 | 3.1 / 3.6 / 3.6 |
| first count of a new column, ms per shard | 1.75 / 1.67 / 1.58 | 0.73 / 0.97 / 0.78 |
| the same with the following 2 s | 1.89 / 1.84 / 1.75 | 1.04 / 1.23 / 1.04 |
| restart and first count, ms per shard | 4.5 / 4.6 / 4.2 | 2.2 / 2.1 / 2.4 |

By itself, in one run on busy cores, it took the restart from 4.9 to 2.1 ms, and the new column only from 1.18 to 1.10: a leader
that was written has its triggers, and still parses them again. The cost is that a promoted follower creates its triggers at its
first write. Older releases refuse a file with pending triggers, since they would not enforce its constraints.

## CPU per operation at saturation

With 800 placements per worker, a shard takes about six writes per second. Its timers were set for thousands: the leader announced
its commit position after 20 ms, the follower handed a replay to another thread after 50 ms, and both committed after a second.
Background threads had 18% of the workers' samples, and reading a connection's uncommitted size at each poll 2.8%.

12 workers on an 8-core VM, all server CPU per operation in us; the VM's speed changed between rows:

| change, by itself | without | with | kept |
|---|---|---|---|
| Those intervals grow with the open shards, up to 16x, and the size is cached (one run) | 223 | 190 | Yes. With 4 placements, where nothing changes, the same pair gave 96 and 87. |
| The heap in huge pages (`MALLOC_CONF=thp:always`) | 158 / 160 | 138 / 154 | No: 5% more memory, and the event loop would take faults of several ms. |
| The same, never returning memory | 158 / 160 | 146 / 145 | No. |

With all of that day's changes (d9bf2df against 67454f7, alternating), 800 placements went from 164 / 177 / 162 to 134 / 117 / 118 us,
and 4 placements from 75 / 82 / 81 to 66 / 67 / 69. The deferred commits continue for up to 24 s after the last write.

The profile is flat after that. Three controls on 20 cores, one run each, say what the rest is:

- **Not the data.** I suspected that 240 parcels simply fit in the CPU's cache. But 24 shards took 60 us with 240 parcels and 63
  with 48,000, and 4,800 shards with the same 48,000 took 109.
- **Peers.** With 4 placements a worker has at most 4 peers, and with more it has 9, so each message carries fewer entries. The
  loops' kernel time per operation was 17, 22 and 25 us at 4, 40 and 800 placements, but 18 and 16 with `copyset_width` 2. That
  width bounds this part.
- **Cache misses.** The loops' user time was 19, 20 and 31 us. Each shard has its own connection, compiled statements and pages,
  and consecutive requests never share them. The top entries are each the first access to such an object, and none but SQLite's
  interpreter has over 1.4%. Sharing them would need one SQLite file for many shards, which ends repair by file copy.

## Not solved

- A restart replays up to five minutes of log, which for new shards includes creating them. A checkpoint of 128,000 files at
  shutdown would take several syncs each, and was not tried.
