# A write got `53100` just after a backup image was aborted for space (open)

**Found** by `test_a_backup_image_ends_before_its_old_pages_fill_the_disk`. It is a regression. The first wrong guess was a starved machine,
since twelve unpinned repetitions passed. These are runs on two cores each, 16 at once:

| variant | failures |
|---|---|
| 0.5.0 | 0 of 60 |
| 1383990a | 12 of 20 |
| a4c9e82d: no paced deletion on a nearly full disk. Its message wrongly blames the pacing. | 3 of 32, and 26 of 48 |
| no paced deletion at all | 20 of 48 |
| three coordinators, so that no worker votes | 12 of 32 |
| the scheduler ignores the sessions' occupancy | 14 of 32 |

At a failure, the log holds over 30 MB on a volume of 88 MiB. Its segments' sizes fit entries of 194 kB, which is one `UPDATE` logged as its 200 rows.
The untested guess is that these statements are logged as rows since [row locks](../row-locks.md), and were logged as statements before.

**Test.** It keeps its workload and limits, and is expected to fail when a disk runs full.
