# A wide CREATE TABLE, or a large PL/pgSQL value, blocked its SQL thread

**Found by** a model that audited the work on event loops.

**Symptom.** The other sessions of that thread waited for up to 2 s.

**Cause.** Each check put all columns of its table in scope, so the time was quadratic in the table's width. A function copied a variable up to five times for one expression, and most of each copy was page faults.

**Fix.** An expression binds only the columns that it names. A background thread touches the pages of a large copy's target first, and a step with large parameters does not start on the event loop.
That last change alone gained nothing (0.78 and 0.79 s).

| longest stall in seconds, three alternating runs at a load average near 150 | before | after |
|---|---|---|
| 1,500 checked columns | 1.98, 2.04, 2.28 | 0.17, 0.20, 0.15 |
| a value of 200 MB | 1.05, 1.16, 1.12 | 0.20, 0.21, 0.19 |

**Still on the thread.** The edit itself, one copy of each large result into its spool, and the copies of a bare variable or a notice. Each stall grows with the input.

**Tests.** `bench/scale/sql_thread_stalls.py` measures it; no test asserts a duration. `test_large_variables_of_a_function_keep_their_values` checks the new copies.
