# Part of L8: removing a reference key waited for the writers of other keys

**Found by** a tester, a model.

**Symptom.** `DELETE FROM depots WHERE id = 3` waited for an open transaction that had inserted a parcel of depot 1, and aborted it once it was idle for 5 s.

**Cause.** The removal's fence named only tables, because a write took no lock on the reference keys that it used.

**Fix.** A write in a transaction takes `kKeyShare` on each reference key that one of its rows gains or loses. Nothing but a fence conflicts with that. The fence lists the removed keys.
A write that locks whole keys or shards, or comes from an older coordinator, takes one lock that stands for any key. A fence still waits for all prepared writers, which an older version may have prepared.

**Cost.** Up to three more locks for such a row, which a `PREPARE` entry stores. That was not measured. A transaction that removes a key and also writes shards still locks the referencing tables.

**Tests.** `test_a_removal_...` in `tests/cluster/test_key_removal_locks.py`, and the mutation `lock_reference_keys`. Three older tests delayed a removal with the writer of another key, and now use a writer of its own key.
