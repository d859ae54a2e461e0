# D18: One waiting write beside `RETURNING` traffic takes a shard down for good

Found by a model that tested storage independently. While one `UPDATE` waited for a lock on another shard, 1,600 writes returned
1 MB each. The worker grew to 5.4 GiB, and then every commit and every replay failed with `54000: string or blob too big`.

Cause: a shard stores the result of each write above its origin's floor, which is the oldest unfinished write of a whole
coordinator thread. Only each result had a limit. All go into one blob, which SQLite limits to 10^9 bytes.

Fix: `ShardState` drops the rows of its oldest results beyond 16 MiB, also when it replays an old log or reads an old state, so a shard
that 0.4.0 lost this way recovers. Results without rows had the same mistake, more slowly. An origin keeps 65,536 of them, and
remembers the range of sequences that it dropped, so that a retry gets `08007` and is never applied twice. The write that
holds the floor is below that range, and can still run. The new fields of the state record are optional.

Cost: `08007` for the retry of a write whose rows were dropped, and for a second waiting write inside the dropped range. The
script's worker now peaks at 201 MiB.

Left: an origin's entry and its last few results stay after its coordinator has restarted. That is some tens of bytes for each SQL thread and start.

Tests: `ShardStateTest.DropsTheOldestRowsWhileTheFloorStands` and `BoundsTheResultCountWithoutForgettingARequest`.
