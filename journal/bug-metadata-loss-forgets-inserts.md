# D44: a table counted as never written, and serial values repeated

Found by a model that followed the other testers' leads independently. The cause and the generation are described in [D45](bug-lost-voter-keeps-other-history.md).

**Fix.** A generation clears `is_unwritten` of every table. Once entries are [known to be lost](bug-sole-coordinator-old-disk.md), each sequence refuses `nextval` with `55000` until `setval` or `RESTART`.

A sequence cannot continue by itself. A lost entry may have reserved any number of values, and a client may hold them without having stored any. Skipping a fixed number, or continuing after the owning column's maximum, would only make a repeat less likely.

**What remains.** If no worker heard of a lost entry, which takes up to 400 ms, nothing shows the loss, and its values repeat. Only a wait for a worker in every reservation would close that.

**Cost.** After a proven loss, inserts that draw from a sequence fail until an operator has set it, also if no reservation was lost.

**Tests.** In `test_metadata_loss.py`: `test_lost_schema_changes_and_reference_writes_have_no_later_effect` and `test_a_sequence_repeats_no_value_after_a_declared_loss`. The second expected the insert to succeed without `setval` while it was marked to fail; it now expects the refusal, and no repeat afterwards.

**Expected to fail.** `test_a_sequence_repeats_no_value_of_a_loss_that_no_worker_has_seen`.
