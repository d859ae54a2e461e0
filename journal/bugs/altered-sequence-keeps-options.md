# W7: `nextval` kept the old options after `ALTER SEQUENCE`

Found by a model that tested schema changes independently.

**Symptom.** After `ALTER SEQUENCE ... INCREMENT BY 50`, a sequence with `CACHE 20`, or a busy one, still rose by 1.

**Cause.** Only `RESTART` and `setval` discarded a reserved block.

**Fix.** Each SQL thread compares the sequence's options with those of its last draw, and discards its block, and any reservation in flight, if they differ.

**Test.** `test_nextval_uses_the_options_of_a_committed_change` in `tests/cluster/test_session_state.py`.
