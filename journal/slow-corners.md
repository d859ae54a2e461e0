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

## Diagnosed and left

- **Reads through one coordinator.** A local cluster gives it two SQL threads, which saturate at about
  33 us per read, 28 of them in the kernel. PostgreSQL uses all the server cores. Spread over three
  coordinators, the same kind of read ran at 1.16 of PostgreSQL. On 16 cores, db558dc serves 50,000
  simple-protocol reads/s against the baseline's 74,000. The likely cause is that the baseline starts
  four SQL threads there: on 6 cores, four threads gave 75,692 / 81,771 / 79,731 reads/s, and two gave
  59,383 / 60,925 / 59,368. Two remain, because four send more packets per operation at saturation.
- **Transactions.** Each statement is a round trip to a worker, and a shard has one SQLite connection.
  When two transactions alternate on it, each switch undoes one and replays the other, so a transaction
  of 20 inserts cost the worker 82 us of user time per statement. A write set per transaction would
  remove that.
- **The distinct count** is finished by one thread of the coordinator.
- **Parsing** spends 35% of an uncached statement's time in protobuf-c's serializer, inside libpg_query.
  Avoiding it means replacing part of the library at link time.

## Wrong measurements

- "187 connections/s" measured pgbench. With one process per client in place of threads, two client
  cores reached 486/s, and 304/s with PostgreSQL.
- pgbench's duration includes its logins. With 510 clients and 2 s, three processes hardly overlapped,
  and the sum of their rates showed Kintsugi at 4x PostgreSQL on one shard. That figure is void.
