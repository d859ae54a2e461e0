# Trade-offs that are built both ways

Figures are from a quiet 32-core VM on loopback, with `bench/compare/compare.py --system
LABEL=build/kintsugi,KEY=VALUE`, variants alternating, all three runs. None of these runs had a longer
round trip.

## Read proof and socket interface

Commit 6568acb, `--parcels 200000 --seconds 3 one-client peak`.

| | one client, read, ms | peak, operations/s | CPU per operation, us |
|---|---|---|---|
| `confirmation`, epoll | 0.322 / 0.299 / 0.335 | 178,101 / 193,981 / 183,327 | 76.7 / 70.5 / 74.9 |
| `parallel_confirmation` | 0.252 / 0.265 / 0.263 | 196,082 / 187,462 / 183,387 | 70.2 / 73.6 / 75.7 |
| `lease` | 0.202 / 0.219 / 0.214 | 187,529 / 205,446 / 184,926 | 72.5 / 66.0 / 73.9 |
| `io_uring` | 0.301 / 0.308 / 0.315 | 169,721 / 181,555 / 166,808 | 79.4 / 74.7 / 80.2 |

- We expected the lease to save CPU. Under load one confirmation covers a whole batch, so the gain is
  within the noise. It saves a third of one client's latency, and stays off because it depends on clock
  rates.
- Parallel confirmation saves 18% of that latency even on loopback, where we expected nothing, at no
  measurable cost. It is the better design on these figures. It stays off because only unit tests and
  the simulator have run it through faults, and the black-box checker has not.
- io_uring won the echo benchmark (`event_loop.md`), but lost each pair here, by 4-7% of CPU. epoll stays.

## Repair pacing and compression

Commit 02208f0, `--parcels 500000 --seconds 6 kill-rack` (36 MB shards).

| | disruption, s | restore, s | unaffected reads' p99 during, ms | longest cutover wait, ms |
|---|---|---|---|---|
| latency-driven, raw | 0.00006 / 0.00006 / 0.00013 | 3.64 / 4.25 / 4.05 | 22 / 23 / 20 | 10.7 / 13.3 / 9.6 |
| `repair_yields_to_traffic = false` | 0.178 / 0.235 / 0.125 | 2.92 / 2.61 / 2.38 | 340 / 552 / 314 | 22.8 / 18.8 / 23.5 |
| `repair_compression = true` | 0.019 / 0.026 / 0.001 | 4.44 / 4.04 / 4.23 | 49 / 57 / 29 | 7.4 / 14.2 / 13.0 |

Unpaced repair restores about 1.4 s sooner, and disrupts a thousand times more requests. Disruption
ranks first, so pacing stays on; with 190 MB shards it is the likely reason for the missed restore
goal. A fixed rate below the disk's was not compared. Compression gains nothing on loopback, so it stays
off. A slow network, where it should win, was not measured.

## Execute-then-log and log-then-execute

Only a third design was built; `replication.md` gives the reasons.
