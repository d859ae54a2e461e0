# H58: a restore dropped the time zone rules

**Found by** a model that restored onto machines whose `tzdata` lacked a zone. A table whose `CHECK` named it refused every write.

**Cause.** The archived metadata omitted the zone database.

**Fix.** Each metadata segment begins with it, and a change repeats it. The restore installs it, and the primary then adopts its own files under the usual rules.

**Cost.** One compressed zone database in each metadata segment. Backups of earlier releases have none.

**Test.** `test_backup_status.py::test_restore_keeps_time_zone_rules_unless_its_own_are_newer`.
