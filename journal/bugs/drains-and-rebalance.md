# H29: drains and rebalances that do not end right

**Found by:** models that tested membership, known issues and leads.

**A rebalance gave a new worker nothing** if its rack was the larger of two. Only workers above the whole cluster's mean gave placements, and the
small rack held that mean up. When those have nothing more to give, any worker now gives to one with two fewer.

**One broken link blocked a drain.** A move was abandoned while any coordinator could not reach its target. A drain's move now ends after the
timeout, as a repair does. That alone passed the tester's script, but not the first version of our test: there the unreachable worker was already the
follower of a drained leader, so the swap waited for good. Swapping anyway would cut that coordinator off from the shard. Instead the follower
moves to a reachable worker first, which costs one more copy. If no such worker exists, the drain waits for the link.

**Two concurrent drains could leave one worker**, because the check for two remaining workers read the coordinator's snapshot. The state machine now
makes it, for commands with `min_remaining_worker_count`. Old entries lack the field, and replay unchanged.

**Tests.** The tests of drains and of the larger rack in `tests/cluster/test_placement_choice.py`, and `DrainTest`.
