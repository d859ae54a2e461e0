# The status page

**Problem.** An operator saw a rack's loss only through `kintsugi status`, which needs a login, or through Prometheus, which needs setting up.

Only the chosen option was built.

| option | verdict |
|---|---|
| A page with a login that runs SQL | Needs HTTP sessions and a second path to the roles' passwords, on a port that has no TLS. |
| A JSON endpoint beside `/metrics` | A second list of what may be shown without a login. |
| **One static page that draws `/metrics` in the browser** | Chosen. It cannot show more than `/metrics` does, and the Grafana dashboard uses the same series. |

The cluster's gauges come from the coordinator's own copy of the metadata, so every coordinator has them, also without a primary. They count by rack, and not by worker or shard,
so that their number does not grow with the cluster. The price is that the page names a rack with a failed worker, and not the worker.

## At 400 workers

One run at b5c30d68: 400 workers in 20 racks and 4 zones with 64,001 empty shards, on one machine at a load average near 100, without traffic.

| | size of `/metrics` | seven fetches, ms |
|---|---|---|
| healthy | 10,440 bytes | 3.4 to 10.2 |
| a killed rack, 6,400 queued repairs | 10,516 bytes | 5.8 to 28.4 |

Chromium drew 23 cards in about one screen, with the lost rack in red, and the same 6,400 degraded shards as `kintsugi.shards`. Each fetch visits every shard, and an open page
fetches every 2 s. Dozens of open pages would need a cached result; that is not built.
