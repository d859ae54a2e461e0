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
- PostgreSQL's update of 50 rows ran at 67/s and 473/s in two runs, and at 2,600-5,400 in all others. We did not find out why.
- Short transactions ran at 24,414 / 27,256 per second on 16 cores with 20,000 parcels and nothing before them, but at
  14,294-17,209 minutes later in `corners`, with 200,000 parcels and after three other write loads. The difference is not
  explained, and the lower figures are the published ones. The small sum likewise reached 27,893-37,595 alone, and
  21,988-23,389 in `statement-sizes`.

## All runs on 6 cores

Commit a7e18ab, with the command of the performance page and `--server-cores 0-5 --client-cores 6-7`. The VM's speed
varied by a factor of two and more between runs.

| | Kintsugi | baseline | PostgreSQL |
|---|---|---|---|
| cross-shard sum of 1,000 rows, /s | 8,347 / 11,918 / 6,567 | 7,861 / 10,342 / 6,569 | 55,027 / 49,333 / 55,574 |
| multi-shard update of 50 rows, /s | 227 / 378 / 175 | 172 / 250 / 140 | 4,234 / 2,681 / 2,678 |
| multi-shard update of 3 rows, /s | 2,273 / 2,983 / 1,710 | 1,457 / 2,561 / 1,631 | 12,561 / 8,106 / 7,878 |
| transaction of 20 inserts, /s | 1,276 / 1,425 / 766 | 1,031 / 1,648 / 777 | 3,898 / 2,968 / 2,374 |
| transaction that locks and updates a row, /s | 4,393 / 5,420 / 4,761 | 2,754 / 6,514 / 3,505 | 11,824 / 5,987 / 6,361 |
| transaction of 1 insert, /s | 7,824 / 10,372 / 4,289 | 5,851 / 10,119 / 5,626 | 18,756 / 10,458 / 9,104 |
| one shard, 36 clients, 3 reads and 1 update, /s | 8,974 / 13,432 / 4,083 | 3,925 / 10,061 / 2,290 | 13,697 / 9,755 / 7,906 |
| `COPY` of 1,000 rows out, ms | 1.5 / 1.6 / 1.3 | 4 / 1.8 / 3.1 | 1.1 / 1.3 / 1.2 |
| distinct count over 200,000 rows, ms | 135 / 113 / 151 | 367 / 379 / 416 | 106 / 118 / 136 |
| simple protocol, parcel read, /s | 51,487 / 96,319 / 47,253 | 20,094 / 33,560 / 18,138 | 111,845 / 77,410 / 76,721 |
| insert of 10 rows with literals, /s | 7,436 / 10,294 / 4,726 | 3,355 / 5,271 / 3,717 | 10,868 / 7,765 / 8,115 |
| TLS logins, 8 clients, /s | 173 / 178 / 167 | 165 / 182 / 165 | 204 / 205 / 189 |
| simple protocol, 1 row, /s | 50,062 / 60,277 / 58,342 | 20,753 / 49,872 / 24,335 | 78,969 / 74,810 / 68,668 |
| TLS, parcel read, /s | 57,262 / 68,720 / 28,709 | 19,528 / 28,623 / 16,330 | 67,676 / 83,752 / 68,280 |
| unnamed statement, parcel read, /s | 59,907 / 94,195 / 32,026 | 17,820 / 30,885 / 19,009 | 90,276 / 71,276 / 73,533 |
| one shard, 150 clients, 3 reads and 1 update, /s | 17,714 / 21,763 / 11,422 | 11,881 / 20,847 / 8,674 | 10,960 / 10,415 / 8,755 |
| sum of 200,000 parcels by depot, ms | 52 / 51 / 48 | 63 / 58 / 63 | 46 / 43 / 59 |
| unnamed statement, 1 row, /s | 41,598 / 66,647 / 23,971 | 20,870 / 45,558 / 25,585 | 83,446 / 59,019 / 67,474 |
| 1,000 rows as a result, ms | 1.7 / 1.2 / 1.3 | 4.4 / 1.5 / 5.3 | 1.5 / 1.8 / 2.1 |
| SCRAM logins, 8 clients, /s | 306 / 507 / 296 | 284 / 339 / 307 | 288 / 253 / 242 |
| unnamed statement, 100 rows, /s | 14,902 / 22,917 / 14,134 | 14,111 / 20,152 / 13,544 | 8,714 / 7,200 / 7,144 |
| 200,000 parcels as a result, ms | 98 / 88 / 86 | 97 / 84 / 98 | 154 / 176 / 181 |
| 200,000 rows, sorted, ms | 427 / 382 / 451 | 422 / 374 / 437 | 438 / 486 / 529 |
| insert of 1,000 rows with literals, /s | 376 / 468 / 346 | 115 / 138 / 114 | 355 / 250 / 288 |
| simple protocol, 100 literals and rows, /s | 16,071 / 22,313 / 16,142 | 9,265 / 16,600 / 12,172 | 9,452 / 7,772 / 7,685 |
| `COPY` of 200,000 rows out as CSV, ms | 94 / 109 / 104 | 115 / 107 / 100 | 148 / 153 / 144 |
| SCRAM logins, one client, /s | 120 / 182 / 92 | 98 / 134 / 109 | 67 / 63 / 64 |
| `COPY` of 200,000 parcels out, ms | 102 / 83 / 97 | 122 / 97 / 88 | 166 / 179 / 199 |
| TLS, 200,000 parcels as a result, ms | 113 / 112 / 109 | 103 / 102 / 113 | 171 / 141 / 166 |
| insert of 3 rows, /s | 9,090 / 12,494 / 5,009 | 5,930 / 8,726 / 5,167 | 5,343 / 3,906 / 3,483 |
| sum of 200,000 rows in 2,000 groups, ms | 31 / 26 / 34 | 40 / 37 / 36 | 62 / 46 / 53 |
| top 100 of 200,000 rows, ms | 19 / 20 / 19 | 30 / 25 / 28 | 63 / 65 / 65 |
| update of one hot key, /s | 11,425 / 34,297 / 6,753 | 9,934 / 17,708 / 8,670 | 1,311 / 770 / 737 |
| count of 2 million rows, ms | 4.5 / 4.2 / 3.5 | 5.2 / 3.2 / 4.2 | 117 / 144 / 144 |

In a separate series, 10,000 connections reached 49,766 / 45,948 / 60,273 operations/s, and the baseline's 46,080 / 51,284 / 46,080.

## Joins on a column without an index

[Fixed later](joins-and-offsets.md). A self-join of 24,000 rows on such a column took 18 ms in a table without a primary key, and over 5 s in one
with it. A table with a primary key is `WITHOUT ROWID`, and SQLite 3.40 builds no automatic index on those: 6,000 rows
took 1.1 s against 3 ms in SQLite alone. A join with `generate_series` or `unnest` is as slow, and a materialized
`WITH` query on one side did not help. With an index it takes 16 ms.
