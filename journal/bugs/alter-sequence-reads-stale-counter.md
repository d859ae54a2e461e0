# `ALTER SEQUENCE` read a stale counter

**Found by:** `test_altered_sequences_match_postgresql`, once, on an overloaded machine.

**How it showed.** An error named the counter 5, although another coordinator had already returned 6.
The same lag let a `MAXVALUE` below the counter pass, where PostgreSQL gives `22023`.

**Cause.** `nextval` does not wait until every coordinator has applied its reservation, and the statement copied the counter from its
own coordinator's metadata.

**Fix.** `ALTER SEQUENCE`, `ALTER TABLE` and `RENAME` first pass a barrier through the log, if the catalog has a sequence.
Reads of a sequence's row did that already.

**Cost.** One more round of Raft for each of those statements. It was not measured.

**Test.** `test_alter_sequence_on_a_lagging_coordinator_sees_earlier_draws` in `tests/cluster/test_slow_links.py`.
