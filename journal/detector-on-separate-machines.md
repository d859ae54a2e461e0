# The cost-based detector on separate machines

## The question

One 32-core machine saturates at 27,700 operations/s with 400 workers and 64,000 shards. It therefore cannot measure
disruption at 30,000/s, and its noise is our own guess. Version 0.5.0 passed its local tests and failed on shared virtual machines.

1. Does the noise of real shared machines still deactivate placements at that size?
2. What does the loss of a rack and the primary then cost?

The smallest cluster that is known to show 0.5.0's failure has twenty 5-core worker machines, one for each rack, and six coordinators.
Version 0.5.0 runs on the same machines as the control, since their noise differs from day to day.
