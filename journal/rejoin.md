# Resumed copies, rejoins and handovers

All figures are from one 32-core VM that also ran builds and other tests, at a load average of 25 to 95. Durations that
differ tenfold are meaningful there. Counts of slow requests are not: healthy windows had some too.

## A copy keeps its progress

In 0.3 a change of primary or any error on the copy's connection abandoned the repair, and a connection that stalled was
given up only after 30 s. At full size that loses up to 12 minutes. `test_resumed_copies.py` fails on 0.3 in all four cases.

**Change of primary.** A repair's locks were already a function of its stage in Raft, so the successor only rebuilds its
scheduler from the state. Changing what the existing takeover command does looked simplest, and would be wrong: a log of
0.3 replays with the new code, the repair that followed an abandoned one would be refused, and so would its activation.
The command therefore has a flag that old entries lack.

**Broken connection.** Three designs were considered; only the last was built.

| design | objection |
|---|---|
| Send `OPEN` again, and answer with the offset | A delayed `OPEN` of an old connection would truncate a log that the source already counts as durable. |
| Park the partial file, for a new receiver | A write or the installation may be running, and the answer to `INSTALL` may be the lost message. |
| The receiver outlives its channel, and `RESUME` attaches a new one | Chosen. `OPEN` and `INSTALL` run once, and a stale `RESUME` can only cost a reconnection. |

`RESUME` names the repair and a random transfer id, which stands for the sender's snapshot. The catch-up needed the same
care, because abandoning it deletes the installed image. The first version restarted its stream after any failure, which
would have kept a faulty target for 30 s; now only a lost connection does.

## Suspected is not lost

A rejoin needs five Raft commits, and in 0.3 it spent its time between them:

| wait in 0.3 | now |
|---|---|
| The worker's heartbeat, every 450 ms, and the planner's poll, every 100 ms | The worker answers its removal, and the planner acts on that message. |
| Four repairs at a time for each worker | No limit after an absence of under 2 s. One that needs a copy after all takes a slot or is queued again. |
| A checkpoint, and a new SQLite connection | The log is truncated in place. A deposed leader still reopens its connection to revert. |
| 100 ms before reconnecting to a lost peer | Only after a failed attempt. |
| Replay every 50 ms, and its report every 20 ms | At once, if the leader waits for it. |
| The primary's 25 ms tick, and the coordinators' 20 ms ping tick | Each report is acted on, and answers are looked for after 0.5, 1.5, 3.5 ms and so on. |

`compare.py rejoin`: the time from a paused worker's resumption until its last placement is active, median of six workers.

| build | load | ms |
|---|---|---|
| 0.3 | 8 placements, 5,000 operations/s | 256 |
| all but the ping tick | the same | 30 |
| all | 8 placements, 10,000 operations/s | 22 |
| all | 320 placements, 10,000 operations/s | 91 |
| 0.3, three runs alternating with the next row | 8 placements, 10,000 operations/s, five times the data, a busier machine | 456 / 474 / 634 |
| all | the same | 36 / 34 / 87 |

The other changes were not measured one by one. A rejoin that the leader decides alone would need one Raft commit, but
would activate a placement without the cutover lock, so it was not built.

After a suspicion, the primary now takes and grants the cutover lock while the placement still catches up. That removes two of the five commits from the critical path.
The source still waits for the catch-up, so the lock is only held longer, for at most about 2 s. In four simulated runs of `detect_short_pauses`,
the median time from the end of a suspicion to the activation fell from 26 to 14 ms. It was not measured alone on real machines, where the fastest rejoins
had taken 45 to 50 ms at a round trip of 3 ms.

## Handover

0.3 held new transactions for 40 ms and tried again a second later, so overlapping 200 ms transactions blocked it for ever.

- Doubling that timeout finishes, but behind one idle transaction it stalls the shard again and again, for nothing.
- Moving open transactions to the new leader would delay nobody, but needs their writes and locks in the log.
- Chosen: watch how long the open transactions take to end, without holding any, and then hold for up to twice that.

Two shards that hold at once can wait for each other's transactions. So for the first half of the timeout a shard admits
those that started before its hold: a cycle would need each hold to be earlier than the other.

`compare.py drain`, with 200 clients and 200 ms transactions on 24 small shards: 0.76 / 0.97 / 0.92 s. 0.3 still had
3 / 4 / 4 placements left after 24 s. No transaction failed. The price is that, under such transactions, each moved
leadership delays its shard's new transactions once, by about one transaction's length.

## Returns and rolling restarts

`compare.py --parcels 500000 --rate 10000 rolling-restart resume-rack-10s`, alternating with 0.3. No request failed, and
the workers ended within one placement and two leaderships of each other.

| requests over 100 ms | now | 0.3 |
|---|---|---|
| rolling restart | 1 / 0 / 0 | 0 / 0 / 2 |
| a rack resumes after 10 s | 0 / 0 / 0 | 0 / 0 / 0 |
| healthy runs of the same lengths | 0 | 0 |
| rolling restart, on a busier machine | 0 / 1 / 1,116 | 0 / 79 / 3 |
| the same, with a healthy median of 13 ms for reads | 11 / 475 / 12 | 7 / 736 / 1 |
| a rack resumes after 10 s, on a busier machine | 118 / 0 / 28 | 0 / 57 / 0 |
| after 2 minutes, one run there | 52 | not run |
| after 10 minutes, one run | 0 | not run |

These runs show no difference from 0.3. The data fits in memory, so they cannot show what the replay before a handover and
the bound on promotions are for. That needs a quiet machine, 65% load and cold caches.

### At 65% load

`compare.py --parcels 500000 resume-rack-10s resume-rack-120s rolling-restart` on a quiet 8-core VM, with all nine nodes on four cores, alternating. No request failed, no
healthy run had a slow request, and the workers ended within one placement and two leaderships of each other. The third round and the 10-minute absence were cut for lack of machine time.

| | 217e98d | 0.3 |
|---|---|---|
| offered, thousand operations/s | 10.1 to 13.5 | 13.5 to 18.7 |
| return after 10 s: requests over 100 ms | 30 / 8,537 / 6 | 0 / 0 |
| time until balanced, s | 34 / 13 / 14 | 2.5 / 2.1 |
| after 2 minutes: requests over 100 ms | 0 / 15 | 10,744 / 0 |
| time until balanced, s | 16 / 19 | 8.7 / 7.3 |
| rolling restart: requests over 100 ms | 117,614 / 136,868 | 302,809 / 191,090 |
| duration, s | 67 / 80 | 38 / 39 |

The goal of no added slow request is missed. At "65%" the nodes already used 3.3 of the four cores, because batches shrink with the load. A restarted worker
replays its log since the last checkpoint and faults its cache in, which took about 1.3 cores in a profile, and here it takes them from the other nodes. A checkpoint
before a graceful stop would shorten that. `faults,names=rolling-restart+returning-rack-10s` measures the same on separate machines, but has no result yet.

### Interrupted copies, drains and voters

| `compare.py` scenario | now | 0.3 |
|---|---|---|
| `copy-kill-primary`: bytes sent, % of the images | 100 / 100 / 100 | 187 / 174 / 182 |
| `copy-reset-connections` | 100 / 100 / 100 | 118 / 115 / 115 |
| `drain`, s | 1.2 / 1.4 / 1.2 | 3 or 4 placements left after 24 |
| `second-coordinator-fault`: from the kill to a write, with a pause of 1 s before the restart | 1.15 / 1.11 / 1.14 s | no service |

The first version of `copy-kill-primary` deactivated a placement instead of killing its worker, and 0.3 seemed to win with 58%. Its new primary had simply let the old placement rejoin.

## A bug on the way

A failed first connection destroyed the sender's channel while the main loop's `SendOpen` was still queued, and the worker
crashed. About 1,000 simulator seeds missed it; a rack kill with real processes found it. `ImageSenderTest` covers it.
