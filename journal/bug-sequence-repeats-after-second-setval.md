# A second `setval` hides a concurrent draw (open)

**Found by:** a model that tested or reviewed the fixes independently.

**How it shows.** A migration alters a sequence and calls `setval`. Another session draws 11. The migration draws 11 too, calls
`setval` again, and commits.

**Cause.** `PrivateSequence::SetValue` keeps only the last value, which `CheckConcurrentDraws` compares.

**Status.** No fix is merged.

**Test.** None yet.
