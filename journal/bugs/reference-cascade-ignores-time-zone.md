# A cascade from a reference table evaluates the child's CHECK in UTC

**Found by** a model that tested clients independently.

**How it showed.** `ON DELETE SET NULL` gave `23514` in the time zone `Asia/Tokyo`.

**Cause.** The cascade's statements had no context of the session.

**Fix.** Each reference write keeps its statement's context for its actions.

**Test.** `check_in_the_session_time_zone` in `tests/cluster/test_reference_cascades.py`.
