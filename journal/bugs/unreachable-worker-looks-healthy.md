# A worker with a wrong advertise_address looked healthy

**Found by** a model that followed the runbooks. Its placements had moved away, and it was `ready` and `up`, with no alert.

**Cause.** The primary knew that it answered no coordinator, but showed that only as the reason of an unavailable shard, and once in its log.

**Fix.** The worker's `/health` is 503. `kintsugi.nodes` has the column `fault`, which `kintsugi status` shows, also for a stalled disk. `kintsugi_workers_unreachable` has an alert.
The status page and the dashboard at first still counted such a worker as up. `kintsugi_cluster_nodes` now counts a worker with a fault as down.

**Test.** `tests/cluster/test_advertised_address.py`.
