# C17: two sequence privileges that PostgreSQL does not give

Found by a model that tested clients and access control independently.

A role that had `USAGE`, became the owner and lost the ownership could still call `nextval`: the new owner's grant was removed for tables
only. One function now does it for tables, views and sequences. `lastval()` checked no privilege, and now needs `USAGE` or `SELECT`.

**Test.** `test_sequence_privileges_are_those_of_postgresql` in `tests/cluster/test_session_state.py`.
