# A fault round ended before a rare workload had succeeded

**Found by** CI, on a busy machine. `test_promises_hold_while_coordinators_are_added_and_removed` requires an acknowledged operation of each kind, and had no `read_column`.

**Cause.** The test was wrong. One session adds a column about every 3 s, and reads it only after a successful write. In that round of 43 s it added three, and each write met one of the injected faults.

**Fix.** The clients keep running after the last fault until each kind has been acknowledged, for at most 60 s. The faults, rates and checks are unchanged, and the longer record is checked whole. Operations between faults counted before too.

**Review.** Another model found it as strict on violations, and slightly weaker on liveness, since a kind may now first succeed after the last fault. It also found that `read_history` could parse the rest of a line that was being written,
in 19 of 273,000 reads. It now stops at the first incomplete line.
