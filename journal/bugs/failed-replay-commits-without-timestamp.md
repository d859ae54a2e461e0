# W46: after a storage fault during `COMMIT_PREPARED`, older snapshots saw half of the transaction

A tester, a model, damaged a page that a participant needed for a decided transaction. A `REPEATABLE READ` reader then saw the transfer on that shard, and not on the other.

A leader that cannot apply the transaction still logs its commit, and then fails over. That entry was built apart from the normal one, without the decision's timestamp and commit time. Timestamp 0 is in every snapshot, and by reading a timed restore would have placed it wrongly too.
Both cases now log the same entry.

Test: `test_damage_at_commit.py`.
