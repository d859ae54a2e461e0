# A restore whose coordinator is killed delays retention by an hour (open)

**Found by** a model that tested the operator's tools. The restore finishes, but a pin stays in `restores/`, so the original cluster removes no backup until it expires. Nothing is lost, and the file may be deleted.

**Cause.** The pin that covers the time before the commit has a random id, which only the calling process releases.

**No fix was attempted.** Giving it the id of the primary's pin was rejected without a run: a second, failing call would then remove the pin of a running restore.
The restore's order would have to carry the id, so that `RestorePinner` can remove it.

**Test.** `test_a_restore_whose_coordinator_was_killed_leaves_no_pin`, an expected failure.
