# A later error in a pipeline undid `DISCARD ALL`

**Found by** a tester, a model, who compared pipelines with PostgreSQL.

**How it showed.** `DISCARD ALL` was acknowledged, and another statement failed before the Sync. The session had its former role and parameters again, which behind a pool are those of another client.

**Cause.** Such a statement commits by itself, but the session's settings were committed only at the Sync.

**Fix.** Its transaction ends when it does.

**Test.** `test_later_error_of_a_pipeline_does_not_undo_discard_all`.
