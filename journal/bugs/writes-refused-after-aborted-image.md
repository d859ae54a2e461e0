# A write got `53100` just after a backup image was aborted for space

**Found** by `test_a_backup_image_ends_before_its_old_pages_fill_the_disk`, on two cores each, 16 runs at once. The log held over 30 MB on a volume of 88 MiB.

| variant | failures |
|---|---|
| 0.5.0 | 0 of 60 |
| 1383990a | 12 of 20 |
| a4c9e82d: no paced deletion on a nearly full disk. Its message wrongly blames the pacing. | 3 of 32, and 26 of 48 |
| no paced deletion at all | 20 of 48 |
| three coordinators, so that no worker votes | 12 of 32 |
| the scheduler ignores the sessions' occupancy | 14 of 32 |
| e8f966fc on a busier machine, where the updates are slower | 0 of 32 |

Two more wrong guesses were a starved machine, and that [row locks](../row-locks.md) had made these updates row-based. They always were.

**Causes.**

1. The log was trimmed only every 450 ms, after a commit and a checkpoint, and nothing slowed the writers meanwhile. So a fast client outran any small disk. 0.5.0 has this fault too.
2. 0.5.0 logged these updates as compressed fragments, and the test's rows repeat one hash. Its log stayed at 2 MB, against 18 MB afterwards in a passing run.
   A transaction's rows are compressed from 64 KiB on, but those of a single-request write only from 256 KiB on, and these entries have 194 kB.

**Fix.** Writers pause once the free space would not hold the log's excess and its checkpoint (`DiskBudget::ShouldAwaitTrim`). A follower reports that as a backlog.
Shards then commit at once, and the worker checkpoints and trims every 10 ms. The pause ends after 5 s, or as soon as no checkpoint can release the log, and returns only after the log has shrunk.
Both kinds of row-based entries are compressed from 64 KiB on.

**Tests.** That one, and `test_a_burst_of_updates_waits_for_the_log_to_be_trimmed`, whose rows are random.
