# A LIMIT over a sorted view sorted every row

**Found by** a model that reviewed the fix of [W54](expressions-run-for-skipped-rows.md), which caused it. No release has it.

**How it showed.** `SELECT upper(name) FROM sorted_view LIMIT 5` took 0.25 s for 200,000 rows, against 0.02 s before that fix.

**Cause.** `BuildCompute` fences a sort below a computed value, so SQLite's sorter no longer saw the `LIMIT`.

**Fix.** `LimitComputedSort` gives such a sort the sum of the `LIMIT` and the `OFFSET`, unless these are volatile or have a subquery. The query takes 0.013 to 0.020 s, and the same one on the table 0.016 s (three runs each).

**Test.** `tests/cluster/test_sorted_views.py`.
