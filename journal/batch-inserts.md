# Small inserts into many shards

**Problem.** Only a write of up to 64 shards travelled with its lock requests. A 100-row insert into 960 shards therefore sent four requests to each of
its 95 shards: lock, write, `PREPARE` and `COMMIT_PREPARED`. That limit came from key locks, whose conflicts undid the work. New rows rarely conflict under row locks.

**Change.** A plain `INSERT` or `COPY` of up to 1 MiB prepares each shard with its write, on any number of shards (256 with `RETURNING`). That halves the requests.

Server CPU time in ms, with `compare.py --parcels 100000 --seconds 3 batches` on 6 cores without polling, alternating. The host withheld a varying share
of the CPU time; the single insert, whose code is the same, shows the drift.

| statement | 960 shards, before | after | 4,000 shards, before | after |
|---|---|---|---|---|
| `INSERT` of 1 row | 1.0 / 1.0 / 2.3 | 1.3 / 1.7 / 1.7 | 2.8 / 3.7 | 3.3 |
| `INSERT` of 100 rows | 46 / 32 / 51 | 29 / 29 / 49 | 139 / 160 | 120 |
| `COPY` of 100 rows | 43 / 29 / 53 | 29 / 24 / 66 | 169 / 163 | 147 |
| `COPY` of 9,000 rows | 370 / 316 / 452 | 318 / 304 / 623 | 3,640 / 3,550 | 3,540 |

I expected the CPU time to halve too. The gain is about a tenth, which is within this noise. A row of a batch costs a quarter of a single insert,
but mostly because six slow clients pay for many wake-ups. The large `COPY` took 270 to 331 ms on 24 shards, so 4,000 shards cost 11 times as much, against a goal of 4.

After the change, the workers' loops spend 53% of the workers' time in user space, with no function above 5%, and 18% in `send`. Log syncs take 10%.
Each shard still logs two entries on two placements, where a single insert logs one. One prepare record and one commit record for each worker
would remove that, but a shard's log must stay complete by itself for failover, repair and backup. It was not built.
