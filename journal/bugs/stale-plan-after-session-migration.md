# D17: a prepared statement kept a stale plan on another SQL thread

Found by two models that tested clients and schema changes independently.

**Symptom.** A statement that was prepared after DDL in a transaction, and executed after other DDL once the session had
migrated, read an old view, wrote to another table with the same id, or aborted the coordinator.

**Cause.** Each thread numbered its private catalogs from 2^63, and a plan is current if that number is equal.

**Fix.** One atomic counter for the process. That covers named protocol statements and the cached privilege check, which use the
same comparison. Committed versions come from Raft and were never ambiguous.

**Test.** `test_prepared_plan_is_recompiled_after_its_session_migrates` in `tests/cluster/test_session_state.py`.
