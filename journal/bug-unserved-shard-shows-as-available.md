# H16: a shard that cannot serve shows as available

**Found by:** models that tested storage and membership independently.

**How it showed.** A leader that had a read error while its follower died never served again, and `accept_data_loss` refused. A
sole placement that no coordinator reached gave 40001. Both showed as available.

**Cause.** A faulty placement removes no silent peer, and workers reported only faults of their recovery. Availability followed the
worker's own connection to the primary.

**Fix.** A worker also reports a fault with which it waits for its peer. The shard then shows as unavailable with that reason, and
`accept_data_loss` takes the faulty placement. A worker that [answers no coordinator](bug-leader-without-coordinators.md), or whose
[disk has stalled](bug-hung-disk-blocks-shard.md), has a reason of its own. The coordinators ping each worker that has just started, so a
wrong `advertise_address` shows without traffic.

The faulty leader still does not remove its silent peer, which may have the only intact copy. The original script prints that it
expects the rows or an unavailable shard, and gets the second. But its exit code accepts only the rows, so it still exits with 1.

**Test.** `tests/cluster/test_stalled_nodes.py`: `test_faulty_leader_of_a_dead_follower_shows_as_unavailable_and_can_be_accepted`
and `test_unreachable_sole_placement_shows_as_unavailable`.

**Review.** A model that had not made the change kept the first test. Its longer `failure_timeout_ms` only makes the fault certain, and it also requires the reason,
and all rows after `accept_data_loss`. The original script's exit code asks for more: recovery without an operator, which remains absent.
