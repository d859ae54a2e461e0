# W30: lag over a RANGE frame failed in a write

**Found.** By a model that tested the answers of single statements independently. The statement failed with `XX000`, and
worked as a `SELECT`.

**Cause.** A write added sort keys to the window, and SQLite allows only one with a `RANGE` offset.

**Fix.** The keys are gone: see [D16](write-sorts-each-aggregate.md).

**Cost.** None.

**Test.** The script "windows of a write are those of a read" of `tests/cluster/sql_corpus/evaluation_rules.sql`, which
`test_evaluation_rules.py` runs.
