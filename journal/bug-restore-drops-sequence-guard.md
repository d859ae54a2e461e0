# A restore or a dump forgets that a sequence needs `setval` (open)

**Found by:** a model that tested or reviewed the fixes independently.

**How it shows.** After lost metadata and before `setval`, the restored cluster repeats serial values.

**Cause.** By reading: `cluster_content.cc` omits `needs_reset`.

**Status.** A generation now skips 4,194,304 values. The case was not run again after that.

**Test.** None yet.
