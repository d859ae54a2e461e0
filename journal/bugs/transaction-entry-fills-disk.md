# A transaction that overwrites its rows fills the disk

**Found by** a model that read the limits on a transaction's size.

**How it showed.** On volumes of 64 MiB, one transaction overwrote one row with 60 MiB of values in all. It got `40001` or `08007`, and the shard lost its leader.

**Cause.** Only added and changed pages counted against the free space. The statements also take space: in the leader's spill file, in both logs,
in the follower's spill file, and in a table while the transaction is prepared.

**Fix.** Once a transaction's entry exceeds 1 MiB, each write reserves space for it on the leader, checks the follower's, and gets `53100` if either is short.

**Cost.** A follower needs up to four times the size of a load free, instead of twice.

**A second cause.** An evicted transaction lost its reservation, which was the connection's. A model that tested the fix committed 12 transactions of 30 MB on one
shard, and a worker exited. An evicted transaction now reserves twice its entry by itself.

**What remains,** by reading. A follower's free space is compared with one transaction at a time, so a follower with much less space than its leader can still fill.

**Test.** `tests/cluster/test_transaction_space.py`.
