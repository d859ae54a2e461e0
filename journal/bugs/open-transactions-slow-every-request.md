# L3: throughput stayed low after a failover with thousands of clients

**Found by** a tester, a model.

**Symptom.** With 4,500 clients on transfers between random accounts, two failovers lowered throughput by over 90%, until the clients left.

**Cause.** Open transactions accumulated on the busiest worker, and its work for each request grew with their number. Each check visited every holder of the shard's and the table's tags.
Each commit searched all transactions for serializable readers, each write searched the prepared ones for those of version 0.3, each poll searched for an open one, and each tick for an idle one.

**Fix.** `LockTable` groups the holders of a tag by their modes and by whether they are prepared. The searches are counters, and the idle check runs every 100 ms. See [the design](../lock-queues.md).

**Cost.** An idle or silent transaction is aborted up to 100 ms later.

**Test.** `AStatementIgnoresTheHoldersOfOtherRows` in `tests/simulator/lock_overload_test.cc`. Beside 400 open transactions, the earlier code compared 2,000 holders for one transaction.
