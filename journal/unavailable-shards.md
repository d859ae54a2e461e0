# Showing an unavailable shard, and getting past a failed replay

**Problem.** `active` describes membership, and the views had nothing else. A restarted placement that waits for its peer,
or one that fails its replay in a loop, is active on a worker that is up, so every view and gauge looked healthy.
`accept_data_loss` refused such a shard for the same reason.

One function, `Snapshot::DescribeUnavailability`, now feeds the views, the gauge and `kintsugi status`. Workers list their
failed recoveries in each heartbeat. The store's ordinary fault was no use for that: a last placement clears it every
100 ms to retry, so a heartbeat would sample it at random. The recovery fault lasts until replay passes the failed entry.

| way past a failed entry | outcome |
|---|---|
| Truncate the log there | Loses every later write, which may be minutes of them. Used only for an unreadable record. |
| Skip that entry's statements | Chosen. The file is committed after each skip, so many skips take linear time. |

A former placement may hold the skipped entry's effect at the same (epoch, LSN), and would rejoin by log with other
content. So a salvage appends an empty entry and then discards the whole log, which forces a copy. It runs after every
accepted loss, because a crash between the skip and the discard would otherwise hide the skip.
