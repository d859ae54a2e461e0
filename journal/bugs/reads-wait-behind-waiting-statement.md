# H4: after a change of leader, reads waited behind another statement's lock wait

**Found by** two models, which tested concurrent transactions and audited a cluster's history independently.

**Symptom.** A statement waited for a key on its third shard. The leader of its second shard stopped. `SELECT count(*)` then
took until that lock wait ended, up to 30 s.

**Cause.** The statement [waited while it was prepared](deadlock-through-prepared-write.md). The new leader recovered it
and held the reads of its keys, and the coordinator's keep-alives kept the resolver from asking for the outcome.

**Fix.** A waiting statement is no longer prepared. A read that meets a recovered transaction also
[asks the deciding shard](lost-update-under-row-lock.md) at once.

**Test.** `test_a_waiting_statement_holds_no_read_after_a_change_of_leader` in `tests/cluster/test_prepared_transactions.py`
timed out with 0.4.0.
