# Sessions migrate between SQL threads

Figures are single 2-second runs unless a cell lists several. "16 cores" are the server cores of a 32-core VM whose other
cores ran builds; "6 cores" are those of a private 8-core VM. Both drift by tens of percent.

## Problem

Reads through one coordinator had fallen from the baseline's 74,000/s to 50,000/s. Three changes were suspected. With 32
clients on 16 cores:

| | reads/s | busy SQL threads |
|---|---|---|
| baseline, which starts 4 SQL threads | 70,852 | 2.6 |
| 67454f7, 2 threads | 55,026 | 1.8 |
| and polling workers (`busy-polling.md`) | 70,026 | 1.8 |
| and 4 threads | 116,446 | 3.6 |
| and 8 threads | 186,792 | 7.2 |

The cause was the thread count: two threads saturate at about 30 us per read. The other suspects were wrong. Batching
is off below 64 calls in flight. Serial confirmation was slower, at 18,412 against 42,444 in one series. In that series,
under heavy CPU steal, four threads without polling workers lost too (31,518), because each message then wakes a thread.

But the count had been lowered for a reason. At saturation on 6 cores, a coordinator with one thread took 16.0 / 16.8 us per
parcel operation, and with two 19.2 / 19.1: each thread sends its own packets to every worker.

## Options

| option | outcome |
|---|---|
| A fixed count | Either one busy coordinator is slow, or all are costly. |
| Choose a thread when the client connects | Pools connect before their load arrives. Not built. |
| Give only the first few connections their own threads | Under a large pool those would run unbatched. Not built. |
| Move sessions between transactions | Chosen. |

Between transactions a session is its socket, unread input, settings, prepared statements and `currval` values. Two things
needed care. The target's metadata may be older, so the session waits for the source's index. The target may hold an older
block of a sequence, which would make values fall within the session, so that block is discarded.

## Policy

- One loop is active. The count rises by half when the active loops are 80% busy, and `AssignLoop` then moves sessions
  only to the new loops.
- Shrinking by predicted load would never happen, because spread sessions cost more than packed ones. So it is tried
  below 70% (50% for two loops), with exponential backoff.
- 80% is not saturation for a loop that batches: it takes more load by making larger batches. The first version added
  loops anyway, which ended their batching. `unpipelined-peak` on 16 cores then cost the coordinators 33.7 / 34.7 us, against
  24.5 / 24.2 with at most two threads. A loop that still sleeps between batches now counts as unsaturated: 28.1 / 22.7 us.
- Utilization is CPU time minus polling time. The first version took the smaller of CPU time and the time outside
  waits. Both are high for a preempted poller, so a machine without spare cores could get more threads.
- The first version kept two loops active. One gave 71,291 / 77,234 reads/s against 53,139 / 52,780, with 36 clients over
  three coordinators on 6 cores.
- New connections start on all threads. A `COPY` cannot move once it runs, and would otherwise share one thread with
  all the others. One on a long-lived pooled connection still does.

## Gain

Without polling, on 6 cores: 71,032 / 74,193 reads/s against 33,442 / 39,215 with the one thread that such a cluster had.
With polling workers on 16 cores: 231,389 against PostgreSQL's 175,000 to 182,000 in other runs.

## Cost

A saturated loop gets a second one even if the machine has no core for it. With three busy coordinators and six workers on 6
cores, 36 clients read 58,122 / 64,214 / 64,417 rows/s, against 72,551 / 80,355 / 74,450 with one fixed thread (67454f7).
Two remedies were rejected on paper. Requiring idle cores would starve a coordinator beside unrelated work. Undoing an
increase after which throughput falls would misread a failover's stall, and remove threads just before the backlog arrives.

## A wrong diagnosis

At 29b64e2 short transactions fell to 7,000/s on 16 cores, with one SQL thread about 80% busy. We blamed the threshold, and
scaling the utilization by 1.4 did give 16,000/s. But a trace showed utilizations of exactly 0.6, the value of a loop that
sleeps between batches. The batch interval counted every commit's call as another session, so 32 clients were delayed like
hundreds. Fixing that gave 24,414 / 27,256. The factor then added 1-10% for 40-60% more coordinator CPU time, and is not kept.
