# `DROP SUBSCRIPTION` on a restored copy dropped the original's slot

**Found by** a tester (a model). A first fix refused the statement while the slot had a stream. An idle slot was still dropped, as while the original is disabled or fails over, and with it the changes that the original lacked.

**Cause.** A restored subscription has the original's `slot_name`, and nothing said who owns the slot. PostgreSQL behaves the same.

**Fix.** `restore_cluster` and `connect = false`, which dumps use, mark the subscription with `may_share_slot`. `ENABLE` and `SET (slot_name = ...)` clear the mark. While it is set and the slot exists, `DROP SUBSCRIPTION` fails with `55006`, and
its hint names `slot_name = NONE`. The restore also disables the subscriptions of a schema change whose commit was pending; that has no test.

Dropping the subscription and keeping the slot was rejected: if the original is gone, the forgotten slot fills the source's disk.

**Cost.** One field in the catalog. A subscription that an earlier release has restored has no mark.

**Tests.** `test_dropping_a_restored_subscription_leaves_the_slot_of_the_original` and `test_a_subscription_of_a_restored_backup_drops_only_a_slot_that_it_has_claimed` in `tests/cluster/test_subscription_changes.py`.
