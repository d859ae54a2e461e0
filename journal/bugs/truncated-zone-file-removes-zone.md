# H58: a briefly truncated zone file removed the zone for good

**Found by** two models, which tested the metadata and the project's assumptions independently.

**Cause.** The primary checked only a file's first four bytes. The restored files equalled a set that it had adopted before, and it never adopts one twice, so that two primaries cannot alternate.

**Fix.** A file that differs from the cluster's rules must parse, or the zone keeps its rules and the primary warns. Malformed rules that a cluster already has are replaced by any file that parses, also one
that is older or was adopted before. That repairs the clusters that have lost a zone.

Refusing the whole update was rejected, because one damaged file would keep all zones outdated. Parsing all files was rejected, because Abseil keeps each parsed zone for the life of the process.

**Cost.** The primary keeps the parsed rules of each changed zone in memory.

**Tests.** `test_truncated_zone_file_is_not_adopted` and `test_zone_that_was_adopted_truncated_is_replaced` in `tests/cluster/test_time_zone_files.py`.
