# Read proof that the coordinator requests in parallel

## Problem

A leader confirms each batch of reads with its follower, so a read takes two round trips in series.

## Design

The coordinator sends the read to the leader and a confirmation request to the follower at once. The
read is valid if the leader executed it in epoch E, and the follower still followed in E at any time
after the read began: no other leader can have acknowledged a write before then. If the leader is in
another epoch, has an undecided cutover, or streams the result, it gives its own proof. If the
follower refuses or is 10-20 ms late, the coordinator discards the rows and reads again the old way.

## Measurements

Median latency in ms of a prepared point read by one client, three alternating runs, on a busy 32-core
VM. The delay came from a proxy in front of each worker's port.

| `read_proof` | loopback | 2.5 ms added round trip |
|---|---|---|
| `confirmation` | 0.105, 0.091, 0.073 | 6.43, 6.35, 6.35 |
| `parallel_confirmation` | 0.081, 0.091, 0.161 | 3.30, 3.26, 3.09 |
| `lease` | 0.064, 0.162, 0.112 | 3.32, 3.34, 3.20 |

At saturation on loopback, server CPU per operation was 80, 79 and 80 us, against 77, 78 and 84 us with
`confirmation`.

With the modes alternating within one run (method in `wake-coalescing.md`), medians:

| | `confirmation` | `parallel_confirmation` |
|---|---|---|
| one client, reads/s | 2,700 | 4,200 |
| 32 clients, reads/s | 56,100 | 68,800 |
| 32 clients, server CPU per read, us | 82.5 | 55.7 |
| parcel mix at 10,000/s, CPU of coordinators + workers, us | 70 + 167 | 88 + 150 |

## Decision

It is the default, since the black-box checker passed with it. It matches the lease's latency with no
assumption about clocks and no wait at failover. The number of messages is the same, but one pair per
read moves from the leader to the coordinator. With 400 workers nothing shares a packet and the
coordinators are the bottleneck. So a loop with more than 64 calls in flight, and fewer than six per
worker, leaves the proof to the leader. The simulator draws this mode in a quarter of its seeds.

The limit was later lowered from six calls per worker to two: see [send-pacing.md](send-pacing.md).

## The lease was removed

`read_proof = "lease"` raised the parcel mix's peak by 6% on 0.5.0. It was the only read path that a wrong clock rate could make stale, delayed each new leader by 40 ms,
caused [one stale-read bug](bugs/lease-settings-differ.md), and needed its own copy of each rule for witnesses and third placements. Commit e8f966fc has the last release-tested
code, and the parent of "Remove read leases" the last code.
