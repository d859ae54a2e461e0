# Announcing reference writes

## Problem

A coordinator answers from its own reference rows while it has a lease. So nobody may see a write until every other coordinator has it, or has lost its lease.
The write was applied at once, and its readers waited: for 3 s beside a [silent coordinator](bugs/reference-write-stalls-all-traffic.md), and else for the slowest one.
On 400 workers a write took 70 to 85 ms, so with four a second, joins and inserts waited for a third of the time.

## Design

1. The writer takes a `LOCK_ANNOUNCEMENT` that names the tables and the changed columns, and waits until every SQL loop with a session has applied it.
2. It commits the rows. That command requires the lock, and releases it. The client then gets its answer.

So a loop with a lease has each committed write or its announcement. A statement that an announced write could affect waits until the announcement has ended, or
until a barrier that was proposed after its start has been applied. It then has every write that anybody could have seen, and needs no wait at its end. The barrier
is a renewal of the session, and needs only a majority. This also holds if the silent coordinator is the writer's.

Three refinements keep that wait rare:

- **Column masks.** A step records which columns of reference tables it reads. A write that only updates unreferenced columns affects neither foreign key checks nor readers of
  other columns. Those wait neither for the announcement nor for their worker to receive the version.
- **Withdrawal.** After 250 ms the writer releases the announcement, waits for the slow coordinator, and announces again.
- **Late barriers.** A loop proposes no barrier in an announcement's first 10 ms, and one at a time. Each reaches every coordinator, and most announcements end sooner.

## Options that were not built

| option | why not |
|---|---|
| Propose the write only after every coordinator has answered. | A coordinator that falls silent just afterwards still stops everything. At 80 ms for each of four writes a second, that is a third of all faults. |
| Wait only if the rows that the statement used have changed. | It needs a read set from each worker, and leaves a hot row's readers waiting. |
| Readers use the last confirmed version. | Workers would keep two versions for every statement, and foreign key checks would need the newer one for removals and the older one for inserts. Readers must ask the primary all the same. |
| Ask the primary without a log entry. | It saves a sync, but needs its own messages and a proof of leadership. Renewals exist, and the masks make them rare. |
| Treat the `schema` lock as the announcement. | It saves a commit, but the columns are not known yet, and a migration holds that lock for minutes. |

## Measurements

**The main job on one machine.** Twelve workers, three coordinators, 240 shards and 10,000 operations/s, at a load average of about 145 on 32 cores:
`kintsugi bench --reference-writes 4 --pause rack-1 PRIMARY --server-timeout-ms 300`, with the primary's URL between the other two. The versions alternated.

| | before | after |
|---|---|---|
| disruption, s | 3.13 / 2.85 / 3.07 | 0.021 / 0.103 / 0.009 |
| requests that ended in the second after the fault's | 0 / 0 / 0 | 10,091 / 10,173 / 10,240 |

In every one of these runs a reference write waited for 2.6 to 2.8 s. The generator's reference writer uses the first URL and ignores `--server-timeout-ms`. If that coordinator is the
paused one, nothing is written for 10 s, and the old version shows no stall either. One such run of the new version had 0.38 s of disruption, and the others 0.01.

**Each kind of statement.** `bench/scale/reference_writes.py`: 18 coordinators, a round trip of 2 ms, four writes a second of one column of one row. Mean ms of three alternating
runs, at load averages of 160 to 200. The first row shows each run's noise.

| | one coordinator 30 ms further away: before | after | it is silent: before | after |
|---|---|---|---|---|
| no reference table | 7 / 4 / 45 | 10 / 7 / 8 | 7 / 4 / 4 | 4 / 8 / 7 |
| a join of another column | 17 / 13 / 88 | 10 / 7 / 9 | 1,265 / 1,052 / 1,125 | 4 / 8 / 7 |
| a join of the changed column | 17 / 12 / 86 | 19 / 17 / 18 | 1,270 / 1,049 / 1,122 | 6 / 12 / 12 |
| an insert with a foreign key, which takes twice the first row by itself | 28 / 17 / 151 | 19 / 16 / 18 | 1,754 / 1,251 / 1,371 | 8 / 17 / 16 |
| the reference write | 91 / 76 / 174 | 114 / 105 / 102 | 1,042 / 1,013 / 1,031 | 916 / 1,250 / 1,050 |

So the masks remove the wait for a slow coordinator, and the announcement alone that for a silent one. Readers of the changed column still pay about 10 ms on average beside a slow one.

A write takes three Raft entries, as before, since a command that releases a lock is no longer followed by a second release. With 8 workers it takes 376 to 397 TCP segments
instead of 323 to 375. Each further worker adds one message, which no statement of the parcel mix waits for.

## What went wrong

- **Two waits for all coordinators.** The first version also waited for them after the commit, and withdrew after 100 ms. On 400 saturated workers a write then took 330 to 550 ms instead
  of 85 to 200, and four a second fell behind. Beside the distant coordinator it took 143 to 210 ms. So the withdrawal was delayed to 250 ms, and the second wait removed; the measurements above are of that version.
- **One wait for all coordinators.** [A later shard write could then overtake the acknowledged write](bugs/shard-write-overtakes-reference-write.md), so the second wait came back. Now joins and snapshots keep that order, and it is gone again. That is not measured on 400 workers.
- **Barriers were ordinary commands.** Those keep their session's order, so readers on a large write's own coordinator waited behind its fragments: for 2.9 s in the simulator if a coordinator fell silent meanwhile.
  Renewals bypass that queue. A learner's wait up to 25 ms to share an entry.

## What still waits for a silent coordinator

| what | how long | when |
|---|---|---|
| Statements on the tables of a schema change, a mixed commit or a cascade that writes new keys | its lease | Only if it falls silent during that commit's last steps. |
| Readers of a table that has just been created, and of the system catalogs | its lease | As before. |
| Writers of a row that one of its open transactions has locked | 5 s | A shorter timeout would abort the transactions of coordinators that are merely starved. The main job has no such transactions. |
