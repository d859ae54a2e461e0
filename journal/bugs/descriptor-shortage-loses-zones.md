# W33: one shortage of descriptors made a node reject all named zones

Found by a model that tested the project's assumptions about its libraries independently.

**Cause.** The first lookup listed the zone directory, ignored the error and kept the empty list. Abseil also caches a failed load.

**Fix.** `FindZoneFile` resolves each name when it is first used, and caches only successes. A failed read gives `58030`. A zone that was
loaded once keeps its rules while its file cannot be read. Abseil gets the file's content instead of its name.

**Test.** `test_shortage_of_descriptors_fails_only_the_lookups_during_it` in `tests/cluster/test_time_zone_files.py`.
