# Statement shapes outside the parcel mix

## Problem

The `corners` scenario had one size of each shape, on the schema that everything was tuned on. The
`statement-sizes` scenario adds small and large statements on another schema. Its first run found four
ratios below 0.4 of PostgreSQL. Figures here are single runs on noisy VMs, each beside PostgreSQL on the
same cores. They were not repeated.

| shape | first run | cause | change | after |
|---|---|---|---|---|
| insert of 10 rows with literals | 0.39 | Every statement was compiled, for 350 us. The planner asked whether `5 + 1` in a VALUES list was NULL, which tied the template to those literals. | Ask only if the value is NULL. | 1.03 |
| insert of 1,000 rows | 0.37 | Statements over 16 KiB had no template: 28 ms to compile. | Templates up to 256 KiB, compiled in the background. | 1.36 |
| `count(DISTINCT numeric)` | 0.29 | Numerics are stored as text, and their collation was half of the profile. | Compare in one pass: the coordinator's step fell from 292 to 176 ms. | 0.45 |
| sum of 1,000 rows on 24 shards | 0.15 | 24 statements and a merge, about 350 us in all, against one scan. The profile is flat. | None. A table this small belongs in a reference or plain table. | 0.19 |

## Second pass

Most ratios below 0.5 had two common causes, thread wake-ups and too few SQL threads: see `busy-polling.md` and
`session-migration.md`. The rest had their own. "16" and "6" are the server cores. Cells with several figures list alternating
runs. The others are single runs, some of them minutes apart.

| shape | cause | change | before | after |
|---|---|---|---|---|
| 3 reads and an update on one shard, /s on 16 | Reads carried no key hash, so each waited for the sync of every earlier write of its shard. The workers had always supported the narrower wait, and the architecture page claimed it. | Reads send their key. Statements on one row of a plain table send its primary key. | 10,546 / 10,335 | 19,480 |
| the same on 6 | | | 5,903 / 7,925 / 5,573 | 12,960 / 15,581 / 6,819 |
| sum of 1,000 rows, /s on 16 | 36 clients times 24 shards looked like 864 clients, and switched batching delays on. | Fan-outs do not count as load. | 18,477 / 17,947 | 31,076 |
| the same, workers' us on 6 | Our aggregate dispatcher took a tenth of their time. | SQLite's own `sum` for `smallint` and `integer`. | 268 | 221 |
| the same, /s on 16 | The statement was copied and serialized for each shard. | Once per fan-out. | 28,699 / 29,916 / 27,675 | 37,595 / 32,528 / 27,893 |
| distinct count, ms on 16, median of nine | SQLite's `DISTINCT` inserts into a B-tree under our collation. | Hybrid hashing, which spills beyond 8 MiB. | 223 | 96 |
| update of 3 rows on 3 shards, /s on 6 | Three of its 11 requests follow the acknowledgment, and each woke a worker. | All transactions send those at the same instants, 10 ms apart. | 3,143 / 3,532 / 3,480 | 3,242 / 3,828 / 4,229 |
| the same on 16 | | | 8,388 / 11,060 / 10,984 | 7,358 / 11,386 / 11,822 |
| update of 50 rows on about 21 shards, /s on 6 | Every shard searched for every key of the list, at each of its executions. Each computed key was a step of its own. | A shard gets only its own keys of a long `IN` list or an `ANY` array, and one step computes them. | 241 / 203 / 211 | 297 / 304 / 310 |

| rejected on paper | reason |
|---|---|
| Shared memory or Unix sockets between nodes | It would remove most kernel time, but only where all nodes share a machine, as in the benchmark. |
| Caching each shard's partial aggregate | It helps only a repeated query on unchanged data. |
| A bounded duplicate filter instead of the shards' `GROUP BY` in a distinct count | Their sort is now three quarters of its CPU time. But a large shard with a million distinct values would send all its rows. |
| Sending `PREPARE` with the write | It saves one of four round trips and no sync. After a lock conflict the transaction would need a new id, or a late `RESOLVE` could abort its second attempt. |
| Not repeating an evicted transaction at `PREPARE` | About 5% of the CPU time, but the repetition is what proves that the commit cannot fail. |

## Diagnosed and left

- **A small cross-shard sum** costs a worker about 8 us per shard and the coordinator 4, or 300 us for 24 shards, where
  PostgreSQL scans once in 100-120 us. About half is the kernel's time for 12 messages.
- **A multi-shard update** waits for two syncs in series, each on the slowest of two to four logs, and writes six entries
  to two placements each. It takes 700-1,000 us of CPU time against PostgreSQL's 190-260, and its profile is flat.
  The cost is per shard, so 50 rows on 21 shards are the worst case: 15 ms. Lock conflicts add to that, because the loser
  undoes its later shards and then locks them one at a time.
- **Transactions.** Each statement is a round trip to a worker, and a shard has one SQLite connection.
  When two transactions alternate on it, each switch undoes one and replays the other, so a transaction
  of 20 inserts cost the worker 82 us of user time per statement. A write set per transaction would
  remove that.
- **Parsing** spends 35% of an uncached statement's time in protobuf-c's serializer, inside libpg_query.
  Avoiding it means replacing part of the library at link time.

## Wrong measurements

- "187 connections/s" measured pgbench. With one process per client in place of threads, two client
  cores reached 486/s, and 304/s with PostgreSQL.
- pgbench's duration includes its logins. With 510 clients and 2 s, three processes hardly overlapped,
  and the sum of their rates showed Kintsugi at 4x PostgreSQL on one shard. That figure is void.
- "`COPY` of 1,000 rows at 0.48" was one cold statement. Nine in a row took 0.97-1.45 ms against 0.72-0.99 on 16 cores, so
  single statements are now the median of five.
