# H16: a shard that cannot serve shows as available

**Found by:** models that tested storage and membership independently.

**How it showed.** A leader that had a read error while its follower died never served again, and `accept_data_loss` refused. A
sole placement that no coordinator reached gave 40001. Both showed as available.

**Cause.** A faulty placement removes no silent peer, and workers reported only faults of their recovery. Availability followed the
worker's own connection to the primary.

**Fix.** A worker also reports a fault with which it waits for its peer. The shard then shows as unavailable with that reason, and
`accept_data_loss` takes the faulty placement. A worker that [answers no coordinator](leader-without-coordinators.md), or whose
[disk has stalled](hung-disk-blocks-shard.md), has a reason of its own. The coordinators ping each worker that has just started, so a
wrong `advertise_address` shows without traffic.

**Second fix.** The original script also demands recovery without an operator. A silent peer has the only intact copy only if this placement has lost rows.
So once the primary has marked the peer down, a placement whose fault was an unreadable page reads its whole file, and [rebuilds](damaged-page-blocks-repair.md) what holds no row.
If that succeeds it resumes its role, and removes the peer as any healthy placement would. Otherwise it reads the failed pages again each second. It stays marked, and is replaced once it has a new peer.
Its earlier report of the fault is harmless: the peer's takeover and its own proposal are a compare-and-swap on one epoch.

With a table's page lost and the peer down, neither copy is whole and reachable. Serving the other rows would need a write that the peer lacks, which ends its claim. So that case waits for the peer or the operator.

**Test.** `tests/cluster/test_stalled_nodes.py`: `test_faulty_leader_of_a_dead_follower_shows_as_unavailable_and_can_be_accepted`
and `test_unreachable_sole_placement_shows_as_unavailable`.

**Review.** A model that had not made the change kept the first test. Its longer `failure_timeout_ms` only makes the fault certain, and it also requires the reason,
and all rows after `accept_data_loss`. Since the second fix it keeps the damage until then, and
`test_leader_of_a_dead_follower_serves_once_all_its_pages_are_readable` has the transient error.
