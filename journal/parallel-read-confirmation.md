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

## Decision

It matches the lease's latency with no assumption about clocks and no wait at failover. Its cost is a
message to a second worker for each read, which is free only while batches to that worker exist anyway.
With 400 workers they rarely do, and that case was not measured, so `confirmation` stays the default.
The simulator draws this mode in a quarter of its seeds.
