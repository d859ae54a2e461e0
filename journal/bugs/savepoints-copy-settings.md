# C13: savepoints copied all parameters

Found by a model that tested clients and access control independently.

**Symptom.** With 100 parameters of 60 kB, each `SAVEPOINT; SET LOCAL` took 6 MB, until the coordinator aborted. It needed no privilege.

**Cause.** Each change copied all names and values, each savepoint kept its copy, and no account was charged.

**Fix.** The copies share their entries. Sharing alone is no bound, since each savepoint can get new values, so entries and copies are also
charged to a `SessionMemory`, which has the limits of one statement and counts toward the node's.

**Test.** `test_savepoints_share_parameters_and_are_limited` in `tests/cluster/test_session_state.py`.
