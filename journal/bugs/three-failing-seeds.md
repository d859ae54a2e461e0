# Three simulator seeds fail (open)

**Found by** 20,000 new seeds from 16,000,000, at 51f82721. Four failed, and none lost a write or gave wrong rows. One has [its own file](repair-waits-for-useless-placement.md).
We read only the logs of the other three. None has an attempt or a test, and each seed shows it only on that build.

| seed | what happened |
|---|---|
| 16003109 | A coordinator was paused beyond its lease during a migration that rewrote a table, and that job was rolled back. The transaction's next write got `XX000`, `no such table`, instead of `40001`. |
| 16013750 | All workers had restarted while there was no primary. 47 ms after the election, and 5 s after their restart, a read got `55000` because they still counted as down. |
| 16013809 | [Former voters with old disks](removed-voter-is-elected.md) stopped the cluster. After the remedy, which empties the coordinators' directories, they still waited for the metadata 90 s later. |
