# Stalls at the system's limits (open)

Testers, which were models, found L1 to L11 on e8f966f. Each fixed one has a file of its own. These parts remain.

| of | symptom | cause | tried |
|---|---|---|---|
| L1 | Readers wait up to 3 s if a coordinator falls silent during an `ON UPDATE CASCADE`, a schema change's last step, or a commit of reference rows and shards. So they do if it runs any cascade itself. A tester saw it in 11 of 40 pauses, with deletes too. | The job is half committed, or holds its exclusive lock, while it waits for every coordinator. | [Announcing before the decision](cascade-stalls-readers.md), which fixed deletes. |
| L2 | A thousand consumers of a multi-shard queue get half the rate of eight. | They race for its first row. | [A backoff](../lock-queues.md), which raised it from a tenth. |
| L8 | A load of several batches holds the writers of co-located tables. | The load keeps the shard's connection. | [Locks that stop at their tables](../table-scoped-locks.md). |
| L9 | Repairs delay other shards on shared machines. | See [the main job](../main-job.md). | See below. |
| L11 | A new leader serves nothing while it replays a mass write. | | [Two designs, on paper](handover-after-mass-write.md). |

`SilenceInAMixedCommitDoesNotDelayReaders` in `simulator_test` is the expected failure of L1. The rates of L2 and L9 are measured by benchmarks, and the load of L8 has [its own file](load-holds-colocated-writers.md).

## Entries that only a benchmark shows

These are rates and latencies, so they have no expected failure; the zone's has one in the simulator. `run.py` is `bench/machines/run.py`, after the steps `start` and `load` and with the `$client` of
[400 workers](../../docs/performance.md#400-workers). `compare.py` is `bench/compare/compare.py --system new=build/kintsugi`.

| symptom | command | attempt |
|---|---|---|
| A rack's failover takes 0.5 s or more on shared machines. | `run.py traffic,$client,rate=72000,fault_at=20,duration=30,cut=rack-1+primary,server_timeout_ms=300`, and `failover_timeline.py` on the logs | [Less work on the primary, and compressed entries](../failover-cost.md), which were kept. Parallel rounds of stored positions gained 2% in the simulator, and were dropped. |
| Repairs delay other shards. | The same: `unaffected_reads` in the windows `incident` and `healthy`. For large shards, `run.py reference`. | [Batched repairs and three quotas](../small-shard-restore.md#the-quota), and [three rates of copies](../machines-0.7.md#the-reference-scenario). They shortened the restore, and the delay remained. |
| A starved primary marks running workers down. | The first command, in one run of ten. | [None](starved-primary-marks-workers-down.md). |
| The loss of a zone disrupts 0.3 to 1.5 s. | `sudo bench/scale/zone_loss.py`. On machines, `run.py start,zones=3,default_placement_count=3` and `traffic,cut=primary-zone,avoid=primary-zone`. | None: it was [timed step by step](zone-loss-stall.md#a-zone-2-ms-away-open), and no code was changed. |
| Schema changes and large writes disrupt seconds of traffic. | The first command with `schema_change_interval=5`. No step issues the `INSERT` and the `UPDATE` of 200,000 rows that ran beside it. On one machine, `bench/scale/bulk_statements.py --shards 4000 --rate 2000`. | [Locks that stop at their tables](../table-scoped-locks.md), which helped most statements on one machine. [On 400 workers](../main-job.md#the-next-limits) one run then still disrupted 8.4 s, against 3.4 before its cut. |
| Overload, or a long pause of a machine, deactivates healthy workers. | `run.py traffic,$client,connections=2048,rate=300000,duration=10`. The first command's logs show it in three runs of ten, before the cut. | [The rules for noisy clusters](../noisy-clusters.md), which with other changes cut it from 11,000 to 21,000 placements in a run to at most 5,440. None for what remains. |
| One connection cannot always sustain four reference writes a second. | The first command: `periodic_statements`. On one machine, `bench/scale/reference_writes.py`. | [One wait for the coordinators instead of two](shard-write-overtakes-reference-write.md). They then fell behind in three runs of five, instead of all five. |
| Thousands of clients on uneven keys get 55% of their peak while a worker is down. | `compare.py --parcels 1000 many-clients` | [Lock queues](../lock-queues.md), which raised it from about 3%. None for what remains, whose cause is not measured. |
| A thousand consumers of a multi-shard queue get about half the rate of eight. | `compare.py --parcels 1000 queue-claims` | [A backoff](../lock-queues.md#claims-on-several-shards). It was last measured before the later changes of claims. |
