# The baseline

A gain needs a fixed commit to be compared with, and a fast but wrong commit would be useless for that.
The tag `baseline` (682b8a3) is therefore the first commit that passed the parcel workload's checks at
full size.

Its first measurement, on a quiet 32-core VM, with `compare.py --parcels 1000000 --seconds 8`:

| | three runs |
|---|---|
| bulk load, rows/s | 754,764 / 834,827 / 824,833 |
| one client, read, ms | 0.356 / 0.318 / 0.299 |
| one client, insert, ms | 1.7 / 1.12 / 1.23 |
| idle copy of 70 MB, MB/s | 331 / 379 / 298 |
| idle copy, CPU s/GB | 3.9 / 3.45 / 4.21 |
| peak, operations/s | 157,848 / 166,092 / 165,965 |
| CPU per operation, us | 83.3 / 78.5 / 78.8 |
| killed rack: offered operations/s | 103,082 / 105,816 / 108,084 |
| disruption, s of traffic (no request failed) | 0.134 / 0.186 / 0.121 |
| slowest request, ms | 327 / 423 / 366 |
| restore of 1,140 MB, s | 7.41 / 7.64 / 8.01 |
| longest cutover wait, ms | 15.5 / 14 / 12.2 |
| unaffected reads, p99 before, ms | 11.6 / 12.9 / 10.8 |
| unaffected reads, p99 during, ms | 70.5 / 106 / 51 |

The copy figures were misleading. They included psql's start and login, on a small shard. Without
those, and on 190 MB, the same commit copies twice as fast ([measurements](measurements-0.3.md)). That is a
correction of the measurement, and no gain.

The baseline's rack loss was not run alternately with a later commit, nor with 200 MB shards.
