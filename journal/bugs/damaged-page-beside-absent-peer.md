# H70: a damaged page stops its shard while the peer is down but active (open)

**Found by** a model that listed the manual's outages.

**Symptom.** A placement meets an unreadable page of a table, and its peer fails before it has taken over. The shard serves nothing until the peer returns, or an operator calls `accept_data_loss`.
If the peer is removed first, which takes about a second, only statements that need the page fail.

**Cause.** `Placement::MayReplaceDownPeers` lets a faulty placement remove its peer only if it can read or rebuild every page. The peer has the only copy of those rows.

**Why it is not fixed.** These were compared on paper, and none was built.

| option | obstacle |
|---|---|
| Remove the peer, and serve the other rows | The peer restores the page only while the log reaches back to it. After that the page is [marked as lost](../page-reuse.md#lost-pages), so the wait would become a loss. |
| The same, but keep the log for the peer | The log is shared, so a busy shard would pin all of it. At the disk's limit the shard would have to refuse writes, also after a restart. That needs a new stored state. |
| Serve only reads | They need the peer's confirmation, or one from Raft, which no read uses today. |

**Expected to fail.** `test_a_damaged_page_does_not_stop_a_shard_whose_peer_fails` in `tests/cluster/test_open_failover_issues.py`.
