# The replay of a large row has no memory limit

A model found it by reading, and measured about 1 GB for a row of 180 MB.

**Symptom.** A follower with 150 MiB left under `RLIMIT_DATA` aborted with `std::bad_alloc` at a row of 100 MiB. Replays of several shards added up, and the node's limit saw none of them.

**Cause.** A logged write must not fail, so replay was exempt from every limit, and from every charge too. It also parsed each statement of a large entry once more, only to read a flag.

**Fix.** `ReplayMemory` sees each block of 8 MiB or more: the logged statement, and SQLite's allocations, which cover a small update of a large row. It charges five times the largest.
If the node lacks that, the replay waits. The oldest one never does, so clients that keep their memory cannot stop replication. If the process itself has no room for a block, the replay fails with `53200`. That costs the
placement, as a failed allocation in SQLite already did, and not the worker.

**Cost.** Large replays run one at a time on a worker whose statement memory is nearly used. Their charge can refuse another large statement there. Within the process's margin of up to 512 MiB, a replay now fails that might have fitted.

**Not done.** A leader does not know its follower's memory, so it accepts a row that then costs that placement.

**Tests.** `test_replay_memory.py`, and `ReplayMemoryTest`.
