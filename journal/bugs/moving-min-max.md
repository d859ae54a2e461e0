# W1: min and max over a moving frame were wrong from about 430 rows

**Found.** By a model that tested the answers of single statements independently. 343 of 3,000 rows of `max(value) OVER
(ORDER BY id ROWS 1440 PRECEDING)` had the current row's value.

**Cause.** SQLite 3.40.1 keeps such a frame in a temporary B-tree, and reads a wrong last entry once that has two
levels. SQLite alone gives the same rows.

**Fix.** A frame whose start moves uses an accumulator of our own, a queue of the values that no later one replaces. It
also serves cumulative frames and `max(x ORDER BY ...)` for types whose equal values can differ, where PostgreSQL keeps
the last of `1.0` and `1.00` and SQLite the first. A plain `max` keeps SQLite's function, which can use an index; which
of its equal values it returns depends on the plan.

**Cost.** The queue is in memory, within the limit of 256 MiB for an aggregate. It holds the whole frame only if the
values are sorted against the function. Not measured.

**Test.** The script "min and max of moving frames of many pages" of `tests/cluster/sql_corpus/evaluation_rules.sql`,
which `test_evaluation_rules.py` runs.
