# Announcing reference writes

## Problem

A coordinator answers from its own reference rows while it has a lease. So nobody may see a write until every other coordinator has it, or has lost its lease.
The write was applied at once, and its readers waited: for 3 s beside a [silent coordinator](bugs/reference-write-stalls-all-traffic.md), and else for the slowest one.
On 400 workers a write took 70 to 85 ms, so with four a second, joins and inserts waited for a third of the time.

## Design

1. The writer takes a `LOCK_ANNOUNCEMENT` that names the tables and the changed columns, and waits until every SQL loop with a session has applied it.
2. It commits the rows. That command requires the lock, and releases it.

So a loop with a lease has each committed write or its announcement. A statement that an announced write could affect waits until the announcement has ended, or
until a barrier that was proposed after its start has been applied. It then has every write that anybody could have seen, and needs no wait at its end. The barrier
needs only a majority. This also holds if the silent coordinator is the writer's.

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
| Ask the primary without a log entry. | It saves a sync, but needs its own messages and a proof of leadership. Barriers exist, and the masks make them rare. |
| Treat the `schema` lock as the announcement. | It saves a commit, but the columns are not known yet, and a migration holds that lock for minutes. |
