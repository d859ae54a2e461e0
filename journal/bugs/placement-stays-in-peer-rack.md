# H26: a placement that is rebuilt in its peer's rack stays there

**Found by:** a model that tested membership independently.

**How it showed.** After `deactivate_placement`, both placements were in one rack although another had room.

**Cause.** The primary separated racks only after a node had changed. A cancelled or failed copy, the end of a suspension and a rack that has
room again change no node.

**Fix.** Every round of the balancer checks the racks. The first plan was to add each missing trigger, but free space and suspensions are not
part of the replicated state. The check skips a shard at once if no other rack can receive anything, so a full rack costs no search for targets.

**Cost.** One pass over the shards in each round: every 5 s when idle, and every 100 ms while shards change.

**Test.** `test_placement_that_is_rebuilt_in_the_rack_of_its_peer_moves_on` in `tests/cluster/test_placement_choice.py`.
