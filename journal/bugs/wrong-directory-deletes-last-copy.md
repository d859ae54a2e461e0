# D29: One start with a wrong or unmounted directory deletes the last copy

Found by a model that tested membership independently. With its peer lost, a worker was started once with another directory, and then with its own. It
deleted all its shard files. This file covers the deletion, and not the distrust that a refused start causes.

Cause: a changed disk id made the primary forget the worker's inactive placements. The first start made them inactive, and the second changed the disk id again.

Fix: they stay listed until their shard has two active placements. A new field of the registration selects that, so old Raft entries replay as before. A
listed placement may now be empty, so workers report what their inactive placements hold, and `accept_data_loss` says when all rows would be lost.
A worker with another disk cancels no running copy.

Test: `test_a_start_with_an_empty_directory_deletes_no_copy`.
