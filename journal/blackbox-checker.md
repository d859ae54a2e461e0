# The black-box checker

## Problem

The simulator shares the implementation's assumptions: its disk, its network and its idea of a crash.
The promises also need a check that knows only what a user knows. This one was written from the brief
and the documents, without reading `src/`.

## Choices

| question | options | choice |
|---|---|---|
| linearizability | Registers with a search for an order, which is exponential in the number of unknown outcomes. Or lists of unique ids, whose final content is the order. | Lists. A sort and one pass check a key. A unit test compares it with exhaustive search on 500 random histories. No search-based checker was built. |
| size of the record | Whole lists, or their length and CRC-32. | Length and checksum; clients move to new keys every 2 s. 1.04 million operations took 23 s to check, reading the final state three times included. |
| client | psycopg, or 140 lines of the wire protocol. | Our own: the test machines had no psycopg, and a paused coordinator needs a timeout on every read. |
| when is a coordinator dead? | The fault driver's log, or the record. | The record: it stops answering polls while the others answer. Any fault injector then works. This caused the false positive below. |
| the 2 s bound | The system's own `cutover_wait_ms`, or client latency. | Both. Latency counts only in windows in which repair is the only fault, because a client cannot tell why it waited. |
| stalled clients | A closed loop stops when one shard stalls. | Most sessions give up after 3 s, which also produces unknown outcomes. The others wait 40 s, longer than `request_timeout_ms`. |

A test restores old copies of all disks and requires `lost_write`, to show that the whole pipeline
can fail.

## Findings

1. **A reference delete stalled unrelated writes** (7af6153, no fault injected). While any transaction
   was open on a shard, the delete's fence waited for it, and all new writes of that shard waited behind
   the fence. With transactions of 2 s, single-row writes had a median of 11 ms, a p90 of 1.85 s and
   a maximum of 4.1 s. Fixed by be3a9dc: in a repeat, the delete waited 2.1 s and the slowest of 335
   unrelated inserts took 65 ms. No check flagged it; the low write count did. The lock holders have
   had their own co-location group since then, because a delete still waits for them, which left
   only 6 foreign key races in 8 s.
2. **A coordinator crashed** with SIGSEGV in `ShardClient::OnClusterChanged`, 0.3 s after a restart from a
   power loss of all nodes (7af6153). A vector grew while it was iterated. The clients' record
   was clean, so the nodes' exit codes must be checked too.
3. **A worker exits when its log cannot grow** on a full disk. It lost nothing, and it is now documented.
4. **Reference reads are not monotonic** across coordinators until the write is acknowledged. The
   simulator found this. The first version of this checker required full linearizability of them, and saw
   no case in 9.5 minutes of faults. It now exempts exactly one pair: a read after a read.

## Wrong guesses

- The first repeat of finding 1 still showed a 2 s wait. It inserted key 1 while the open transaction held
  key 1 of a co-located table: that is the documented key lock.
- The lock check assumed that a dead coordinator's shard stays available. A partition of 35 s put one
  coordinator and both placements of the probed shard on the minority side, and the check reported
  `lock_release` with 33.4 s. The logs show that the session expired after about 3 s, and that the lock was
  taken as the partition healed. Now a takeover is excused only if, after 9 s, the system views show
  that all active placements of the shard are down. Reading the key instead would have excused a lock
  that wrongly blocks reads.

## The first hour (375ca10)

3,643 s and 5.55 million operations had no wrong answer or lost write. The run used the checker from
before the correction above, so its report has that one violation. Its slowest write while only repairs
ran took 1.954 s, close to the bound, and the record could not say why.

## A second reading of the documents

The first checker missed these promises, and so the code paths behind them: named prepared statements,
writes without `RETURNING`, pipelines, `COPY`, savepoints, the outcome of a timeout, constraints and
indexes on a repaired placement, sequences, streamed results, large log entries, column changes, moves,
and damaged files under load. All have a workload or a fault now. None found a violation.

Two promises need a shard that stays unavailable or two binaries, and were checked apart:

- A sole placement that returns with an old disk after all nodes were killed. The test in
  `test_worker_disks.py` gets an answer from that placement on 4086987, and a refusal since e915048.
- Data of 4086987, stopped or killed under the checker's load, opened by db558dc: no violation.

## The second hour (0ef9748)

No violation; the figures are in `docs/guarantees.md`. The only exits were those of two workers on a full
disk. In 4 of the 9 total power losses, all nodes were first frozen within 50 ms of each other, so
that none could react to another's loss.

A full disk must last to have an effect. Fills of 35 and 40 s on three workers caused one warning,
because the log is preallocated. Exits and failed checkpoints came with fills of 100 s and more.

### Why writes took almost 2 s while only repairs ran

Repair was not the cause. The slowest append took 1.756 s. It queued on the second busiest key with
at least 17 other writes, 8 of them multi-key transactions, while 5 audits overlapped it. An audit is
`SELECT ... FOR UPDATE` without a key, so it locks all 24 shards in order and holds the early ones while
it waits for the later ones: its median was 861 ms. Three runs of 40 s on the same cluster, one each,
separate the two causes:

| single-key appends, ms | median | p90 | p99 | maximum |
|---|---|---|---|---|
| audits, no repair | 11.6 | 172 | 545 | 1,343 |
| 63 repairs, no audit | 10.5 | 84 | 247 | 431 |
| audits and 66 repairs | 13.1 | 175 | 646 | 1,629 |

Increments of counters that nobody else locks took at most 75 ms on the shard under repair, in 645
repairs. The 2 s check still applies to appends too, so it is stricter than the promise.

## After the speed work

| commit | where | what | violations |
|---|---|---|---|
| 4086987 | one machine | 7 rounds of faults with `read_proof = "parallel_confirmation"`, before it became the default | 0 |
| 3c70ec1, 6620086, 3f169b9, e9cf3c5, e78b211, db558dc | one machine | 2 rounds each, with a new seed | 0 |
| e9cf3c5 | separate machines | 410 s with `parallel_confirmation`, no machine replaced | 0 |
| e78b211 | separate machines | 213 s, 150 of them beside a saturating `kintsugi bench` | 0 |
| db558dc | separate machines | 712 s with every kind of fault: see `docs/guarantees.md` | 0 |

The hour was not repeated on db558dc. Two new paths do not run under the checker's own load: batching
starts above 64 calls in flight, and a statement is repeated only if its page is not in memory. So the
last two runs added `kintsugi bench`, and gave two workers a cache of 4 MiB while their shard files were
evicted from the page cache five times a second. No counter was read to confirm that those paths ran.

One run of e78b211 recorded nothing, because the checker and the load generator both had a table named
`depots`. An idle worker's VM was lost during it, for an unknown reason.

After a power loss of all nodes, `kintsugi bench` completed nothing for 30 s, although its monitor saw
redundancy restored within 7 s. The likely cause is that it waits for its timeout on connections that
were never reset.

## Version 0.3 (9d9915a)

This time the source changes were read first, to find the paths that the workload could not reach.

| path | why it was missed | workload now |
|---|---|---|
| a plain table's read waits only for writes of its key | Every write was an upsert, which has no row key. | `run_plain_update` |
| `COPY` checks per batch, batches without undo, statements in the page pool | A `COPY` had 30 rows, and its table a `CHECK`. | `run_bulk_load` |
| hashed `count(DISTINCT)`, native `sum` | Not used. | `run_bulk_load` |
| session migration | Sessions migrated, but only their prepared statements were used afterwards. | `run_session_state` |

Tests made once, outside the checker:

| commit | test | result |
|---|---|---|
| 9b5b623 | `count(DISTINCT)` on 17 types, with equal values that differ in their bytes, and sums in window frames, against PostgreSQL | equal |
| 9b5b623 | `COPY` with one violation in its last row, with savepoints and dropped columns, against PostgreSQL | one bug, below |
| 9b5b623 | Data of 0.2.0, killed under the checker's load with a transaction prepared or decided, then opened by the new binary | whole, and each kind of constraint is enforced |
| e612684 | 5,385 statements with key lists, in joins and set operations of all kinds of tables, against PostgreSQL | equal |

**A false `23503`.** A `COPY` of over 1 MiB per shard failed if a row referenced a later row of the same
table, because each batch was checked as its own statement. The suspect was the new check per batch,
but 0.2.0 fails too. d9bf2df splits a write only if that cannot change its outcome.

**An interrupted erasure** was found by [the simulator](simulator-bugs.md), in one of 7,000 seeds of fd3cb55.
Reading the changes found neither bug: both were in older code.

The run on separate machines had no violation: see `docs/guarantees.md`. Its logs and metrics show two
suspended workers, over 600 session migrations, and checkpoints that failed on a full disk. The longest
cutover wait was 1,424 ms, against 382 ms in the earlier hour. It and the next two (453 and 111 ms) ended
during or just after 25 s in which one worker's disk was limited to 20 operations per second. The cause was
not traced further. Outside that period of slow disks and packet loss, the longest was 26 ms.

## Open points

- "Other shards see no added delay" is checked only against the 2 s bound.
- The checker's client uses the text format only.
- Bulk loads are read for 2 s and then deleted, so only other tables show a later loss.

## Migrations, deferred keys and advisory locks

The first run with these workloads failed with 8 appends that waited over 2 s in a repair window. The machine was overloaded, but the
record showed another cause: counter increments, which take no contended lock, waited 0.17 s at most. Three new sessions each kept a
transaction open while they inserted a parent on another connection. That insert queued behind another session's delete of a parent,
which waits for the open transactions of the children's co-location group, the one that also holds the lists. The cycle ran through the client, so only the
5 s limit for idle lock holders ended it. The deferred race now has one session and its own tables and group. No check or limit changed.

A model that had not written the workload checked this. The diff changes no existing check, limit or session. It then built the cycle
by hand on a healthy cluster with no repair, beside single-key updates of a co-located table:

| case | the delete | slowest single-key update |
|---|---|---|
| Shared tables | 6.0 s | 13 ms |
| The same, and a `SELECT ... FOR UPDATE` of a whole co-located table, as in the audits | 6.0 s | 5.9 s |
| The deferred race on its own tables, with that `SELECT` | 23 ms | 12 ms |

So the cycle is real, but reaches other writes only through a further link: an audit's request for shard locks waits for the open transaction, and
the writes queue behind that request. The promise about cutovers excludes such waits. The cycle exists because writers of a reference table
take turns, and a delete waits for transactions that never touched its row; with row locks there would be none.

## Lock waits no longer count as a repair's delay

`cutover_wait` failed in 2 of 3 runs on shared cores, with 22 and 11 appends. Each had queued behind a multi-key transaction on its key, or on a
plain table behind a migration. Increments took at most 1.0 s. With two clusters on the same two cores, windows of 6 s without any repair failed as well:

| slowest single-key append, three windows each | no repair | repairs |
|---|---|---|
| before witnesses (e8f966fc) | 4.1, 4.0, 3.7 s | 4.6, 4.3, 6.2 s |
| f6272a54 | 6.0, 3.2, 2.9 s | 2.2, 6.4, 3.5 s |

So the check blamed repair for waits that the promise excludes. It now subtracts the time in which a recorded transaction may have locked the append's key.
That alone would excuse a write whose lock holder is itself stalled by a repair, and two of the three runs had no increment on a repaired shard at all. So each repair of
the lists' or counters' shards now has a probe: an update of a private row on that shard every 10 ms, which nothing excuses. The limit is still 2 s. A machine that
is overloaded enough still fails it: in the table's runs, increments took up to 3.3 s.

## Overlapping faults, and faults of the network

The checker's local runs injected one process fault at a time, on loopback. A separate audit of 0.5.0, written by models that had not written the
system, found bugs with partitions, packet loss and slow links, which the checker did not have locally.

| option | result |
|---|---|
| The TCP proxy of `node_proxy.py` | It fronts only workers, and carries no heartbeats. Its own TCP stack hides loss. |
| netem | Some kernels lack it. |
| nftables in one namespace, with a source address for each group id | The audit's first harness. It cannot delay packets. |
| A namespace and a TUN device for each node, and a router in user space | Chosen. One mechanism gives every link fault. Clients have direct links, so that their traffic costs the router nothing. |
| Copying the audit's workloads and checks | Rejected: about 1,000 lines that mostly repeat this checker's. Only its faults were taken. |

The namespaces have no names, so a killed test leaves none behind.

The time bounds hold for one fault, so this test skips them, and `test_blackbox.py` keeps checking them. A worker loses its disk only after it
has no active placement. Checking merely that it has no *sole* placement is unsound here, since its delayed proposal to remove a peer may commit afterwards.

Not taken over: power losses, by shutting down an ext4 image for each node. They need loop devices and mounts, and the simulator drops unsynced writes too.

On 0.5.0, 12 rounds recorded 287,003 operations under 199 faults, with 701 finished and 294 abandoned repairs, and no violation.

## An independent audit of 0.7.0

A model that had not written the system updated the list of promises, and checked its own record of clients' requests against them, at 46c570f0. Thirteen runs recorded 468,000 operations under kills, pauses, partitions,
power losses, I/O errors, and old and empty disks, and had no violation. The checker reported all 21 errors that were planted in a record. It covers lost, duplicate, refused and stale writes, equal placements, the 2 s and 10 s bounds,
row locks within one key, queues, write skew, migrations, splits, global indexes and the cause of each `55000`. It does not cover latency, the detector, clock faults, damaged pages, large shards, backups or SQL's results.

Its six finds all came from reading the code. Three lost a witness's writes, each only with two faults and an operator's call, which no random run combined.

Another model repeated all nine profiles at 1e26546b, after the fixes. Its 548,000 operations had no lost write, and one false `55P03`, beside a `create_distributed_table` ([open](bugs/nowait-beside-long-write.md)).
