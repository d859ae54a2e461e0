# L7: large parameters stall other sessions

**Found by** a model that tested clients and connectors.

**How it showed.** A `jsonb` parameter of 55 MB stopped all sessions of its SQL thread for 5 s, and ignored `statement_timeout`. So did a large `COPY` field, and, as
the audit of the other entry points showed, a slow constant in `COPY (SELECT ...) TO`.

**Cause.** Bind and `COPY` converted values of any size on the event loop, and `COPY` was compiled there without a budget.

**Fix.** `ConvertInBackground` converts parameters above 64 KiB and `COPY` rows above 128 KiB. It reaches the session's enums and catalog names through a proxy
that is detached when the statement ends.

**Cost.** Such a parameter is copied once more, and waits for a background thread.

**Test.** `test_the_conversion_of_a_large_parameter_can_be_cancelled` and `test_the_compilation_of_a_copy_can_be_cancelled` in `tests/cluster/test_large_inputs.py`.
