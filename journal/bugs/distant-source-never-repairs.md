# No repair ended from a source with a round trip of 800 ms

**Found by** a model that tested repair. 52 repairs were abandoned in 125 s, with `it did not follow`.

**Cause.** A target had 1.5 s to accept its stream, as a follower has. That needs a new connection, which takes several round trips.

**Fix.** It has four times as long, since no request waits for it yet. That alone left 5 shards degraded: each round trip also exceeded the timeout for a silent peer.
A worker that is only a repair target may now be silent for five times `failure_timeout_ms`, as long as a cutover waits for it. The finder's script then ended after 36 s.

**Cost.** A target that never accepts the stream is given up after 6 s. A target that falls silent in its cutover holds the shard's writes for up to 1.5 s, unless the detector reports it earlier.
Two workers with such a round trip still cannot stay peers, so one of them is removed again.

**Test.** `test_a_distant_sole_placement_is_repaired` in `tests/cluster/test_slow_machines.py`.

**A regression.** A target without space for its first entry only refused, and so its repair now ended after 20 failure timeouts instead of 5. `test_a_worker_starts_on_a_full_disk` showed that, and was first changed to pause repairs.
A reviewer, a model, objected. The test is as it was, and such a target reports its failure at once.
