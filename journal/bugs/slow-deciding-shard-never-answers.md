# A prepared transaction is never resolved while its deciding shard answers slowly

**Found by** a model that tested recorded histories independently, as a lead from reading the code.

**How it showed.** Each log sync took 2 s, and three sessions kept writing to the deciding shard. The coordinator died after `PREPARE`.
A write of the prepared key waited for 30 s, and failed with `55P03`.

**Cause.** A worker's own requests (`RESOLVE`, `GET_DECISION`, `COMMIT_PREPARED`) timed out after 1.5 s, which also closed their connection.
The deciding shard answers once its last entry is durable. With steady writes that always took longer, so every attempt failed.
A queue of long writes has the same effect, since each attempt starts at its end.

**Fix.** The timeout now measures the other worker's silence. While a request has no answer, `worker::ShardClient` pings its connection
twice a second, and gives up after three checks without a message. A new epoch still redirects the request at once.

**Cost.** Two small messages per second on a connection whose request has waited 500 ms.

**Test.** `tests/cluster/test_slow_deciding_shard.py`, with the new fault `slow-fdatasync`. It takes 6 s, and fails after 33 s without the fix.
