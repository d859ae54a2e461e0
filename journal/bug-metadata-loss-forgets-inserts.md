# D44: a table counted as never written, and serial values repeated

Found by a model that followed the other testers' leads independently. The cause and the generation are described in [D45](bug-lost-voter-keeps-other-history.md).

**Fix.** A generation clears `is_unwritten` of every table. Once entries are [known to be lost](bug-sole-coordinator-old-disk.md), each sequence refuses `nextval` with `55000` until `setval` or `RESTART`.

A loss that no worker has heard of leaves no evidence. Workers hear within 400 ms, so unless all were down, it is short. Every generation therefore skips 2^22 values of each sequence, or 1,024 `CACHE` blocks. A sequence that would lose over half of its remaining values refuses instead.

**What remains.** Unseen entries that advanced a sequence by more than that, by draws or by `setval`. Only a refusal after every declaration, or a wait for the workers in every reservation, would close it. The first would stop all serial inserts after a recovery that lost nothing, and its operator would know no better value than the cluster.

**Cost.** A gap in each sequence at every generation. After a proven loss, and for a short sequence after any generation, inserts that draw from it fail until an operator has set it, also if no reservation was lost.

**Tests.** In `test_metadata_loss.py`: `test_lost_schema_changes_and_reference_writes_have_no_later_effect` and `test_a_sequence_repeats_no_value_after_a_declared_loss`. The second expected the insert to succeed without `setval` while it was marked to fail; it now expects the refusal, and no repeat afterwards. `test_a_sequence_repeats_no_value_of_a_loss_that_no_worker_has_seen` shows the skip.

**Expected to fail.** `test_a_sequence_repeats_no_value_beyond_those_that_it_skips`.

**Review.** A model that had not made the change read `test_a_sequence_repeats_no_value_after_a_declared_loss`. Alone it was weaker, since its reference write makes the loss a proven one. The test of the unseen loss now covers the other case. The original script stops at `55000`, before it counts the rows of the distributed table; `test_lost_schema_changes_and_reference_writes_have_no_later_effect` checks those.
