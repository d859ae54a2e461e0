# Coordinators with old disks corrupt the backup (open)

**Found by:** a model that tested or reviewed the fixes independently.

**How it shows.** They start while the workers are down. Timed restores then succeed with 100 of 130 acknowledged rows.

**Cause.** By reading: they archive points at indexes that the backup already has.

**Status.** No fix is merged.

**Test.** None yet.
