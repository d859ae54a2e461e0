# D69: A very slow machine lost its placements before they were replaced

**Found by** a model, on 400 workers. A worker whose delay is not [tolerable](../../docs/failure-detection.md#the-cost-of-waiting) is deactivated like a silent one, and a rack's loss then took the only active placements.

[Witnesses](../../docs/witnesses.md) keep such writes on two disks. A model checked them against this rule: after the removal of a worker that answers, no write is acknowledged in only one rack.

| case | result |
|---|---|
| A suspected leader removes its follower first, and asks for a witness afterwards | No gap, by reading: it asks, and so pauses, when it applies the new epoch and before it can commit. |
| The slow worker is its rack's only one, and one other rack is left | The witness was in the leader's rack, or there was none. The arbiter now deactivates such a worker only for silence. |
| Two or three witnesses fail in a row | The leader served alone for up to 32 s. While a former placement's worker is up, it now waits, and asks up to six times. |

**Cost.** In the second case requests wait for the slow worker for as long as it is slow. In the third, a leader that reaches the primary but none of its candidates acknowledges nothing meanwhile.

That alone made a new hang: with only one worker's TCP to the other workers blocked, one of two runs left two shards unavailable for the whole 30 s. A former placement therefore takes over after three replacements of the witness in a row.
It cannot if it lacks writes that the new witnesses lack too. The leader then serves alone after six requests, since waiting would not end.

**Left.** A leader serves alone after those six requests, or if the primary has no candidate, or with a witness in its own rack if that is the only one. That takes a second fault, or a peer that its leader removes for a timeout or a broken connection.

**Tests.** `test_a_slow_worker_loses_its_placements_to_witnesses_in_other_racks`, `test_a_slow_worker_keeps_its_placements_if_only_one_other_rack_is_left`, `test_a_former_placement_replaces_a_leader_that_reaches_no_witness` and `WitnessSupervisorTest.KeepsAFailedWitnessWhileTheFormerPlacementIsUp`.
