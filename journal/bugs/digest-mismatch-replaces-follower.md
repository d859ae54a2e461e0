# D61: A digest mismatch replaced the follower, whichever placement was wrong

A follower whose replay had another effect than its leader's reported a fault, was removed, and got a copy of the leader's file. If the leader had the wrong
page, the only right rows ended in a `.quarantined` file that nothing pointed the operator to. [No rule can choose](reverted-page-is-served.md) between two copies.

Fix: the placement that sees the difference reports no fault to its peer. It proposes `is_diverged`, which puts the shard into `ServiceState::kDiverged`. That state is in Raft,
so it outlives restarts, and it blocks statements, proposals and repairs. `accept_data_loss` ends it; its salvage already skips entries that fail, and makes every other copy start anew.

- **More than digests.** A replayed statement can also violate a constraint or overflow on differing rows. Those count too. `22023` does not: a machine that lacks a time zone gives it.
- **Returning placements.** The first design covered only active followers. But a follower that was away during the write meets the mismatch in its catch-up, and is then overwritten
  just the same. So a former placement may make this one proposal. That also closes the race in which the leader removes the silent follower first.
- **Not stopped:** a new repair target, which has no rows of its own; a placement with known damage; a sole placement, which cannot serve or be copied until it has replayed.

Rejected: a new SQL function for the choice. Choosing the follower loses the write that differed, so it is an accepted loss, with the same preview and `confirm`.

Cost: a bug that makes replay nondeterministic now stops a shard, where a repair used to hide it. With three placements, two that agree could decide; that is not built.

Tests: `tests/cluster/test_diverged_placements.py`, whose three cases fail on 0.5.0.
