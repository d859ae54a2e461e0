# D44: a table counted as never written, and serial values repeated

Found by a model that followed the other testers' leads independently. The cause and the generation are described in [D45](lost-voter-keeps-other-history.md).

**Fix.** A generation clears `is_unwritten` of every table, and skips 2^22 values of each sequence, or 1,024 `CACHE` blocks. A sequence that would lose over half of its remaining values refuses `nextval` with `55000` until `setval` or `RESTART`.

Two rules make that skip enough. Before a coordinator uses a value that is 2^22 beyond its last synchronized one, it commits a random `sync_id`, and waits until a worker has stored it with its [history position](sole-coordinator-old-disk.md). After a generation, `nextval` waits until every worker has shown its position or is removed. If one has a lost `sync_id`, the sequences refuse until `setval`.

**Earlier attempts.** The first fix refused after every proven loss. That missed a loss that no worker had heard of, and stopped the finder's script at `55000`. The second added the skip, which an unseen `setval` or large `CACHE` still passed. Refusing after every declaration would have been exact too, but stops all serial inserts after a recovery that lost nothing.

**Cost.** A gap in each sequence at every generation. One `nextval` in 4,194,304 values waits for a worker's sync, and so does a SQL loop's first one of a larger sequence. After a declaration, inserts that draw values fail while a worker is down and not removed. A dump in that state has only the skip.

**Tests.** In `test_metadata_loss.py`: `test_lost_schema_changes_and_reference_writes_have_no_later_effect`. In `test_lost_sequence_changes.py`: `test_a_sequence_repeats_no_value_after_a_declared_loss`, `test_a_sequence_repeats_no_value_of_a_loss_that_no_worker_has_seen` and `test_a_sequence_repeats_no_value_beyond_those_that_it_skips`.
The second again requires the insert to succeed without `setval`, as the finder's script does. The third now starts its workers before it draws, and its `CACHE 10000000` has moved to the fourth, because that reservation needs a worker.

**A regression.** A model that tried to break the fix lost a `setval` that no draw had followed, and an id that the client had inserted itself was repeated.
Every `setval` and `RESTART` now changes the `sync_id`, at the cost of one sync on each worker (`test_a_sequence_is_refused_after_a_lost_setval_without_a_draw`).
At first it did not wait for that sync, so a `setval` that no worker had stored was still undone. It now waits for one worker, and ends with `08007` without any (`test_an_assignment_is_not_acknowledged_before_a_worker_has_stored_it`).

**`CYCLE`.** The same model found that such a sequence was neither advanced nor refused, because it may repeat values anyway. But it did so long before its end. It now follows the same rules (`test_a_cyclic_sequence_repeats_no_value_after_a_declared_loss`).
A coordinator's last synchronized value counts only within its cycle. The cost: a short cycling sequence needs `setval` after every generation.
