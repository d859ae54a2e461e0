# A very slow machine loses its placements before they are replaced (open)

A worker whose delay is not [tolerable](../../docs/failure-detection.md#the-cost-of-waiting) is deactivated like a silent one, so its shards have one copy until their repair ends.
`test_a_very_slow_worker_keeps_its_placements_until_they_are_replaced` delays one worker's packets by 120 ms.
