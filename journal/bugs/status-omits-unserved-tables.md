# `kintsugi status` omits tables that are not served

**Open.** A tester, a model, lost schema changes with the coordinators' disks. Several tables failed with `no such table`, while `kintsugi status` said only that all shards have two active placements.

A shard suspends a table by renaming it in its file, at its first request after the recovery. Only that file records it. A fix needs a report from the workers, and a request to every shard after a recovery, since an idle one has not checked its rows yet. No fix was attempted. No answer is wrong, and `docs/recovery.md` says how to find the tables.

Test, expected to fail: `test_the_status_names_a_table_that_is_not_served`.
