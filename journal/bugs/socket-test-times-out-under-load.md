# A socket test timed out under ThreadSanitizer

**Found by** a run of the whole test suite beside compilers, once.

**Cause.** Sending 40 MiB each way takes 2 s of CPU time under ThreadSanitizer, mostly page faults, and the test allowed 20 s. It got an eighteenth of a core.

**Fix.** `ConnectionTest`'s timeout now restarts whenever bytes arrive, so it still finds a stall of 20 s, and no longer measures speed.
