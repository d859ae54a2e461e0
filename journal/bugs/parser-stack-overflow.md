# Three nested subqueries could fail with `54001`

**Found by** the differential test: 6 of 1,330,779 statements (seeds 6001427, 6001606, 6001705, 6001756, 6100118 and 6100617).

**Cause.** SQLite 3.40's parser stack has 100 entries, fixed at compile time. A subquery had a `WITH` clause of its own, and the next one was often inside an entry of that clause.

**Fix.** SQLite expands a `WITH` entry where it is used, and resolves its columns there, so an entry of the outermost clause may be correlated. If an estimate of the depth passes 75,
`hoist_subqueries.cc` moves every nested entry to that clause, and replaces each deep subquery by `SELECT * FROM` a new entry. Other statements keep their text.

**Rejected, by reading.** The generator could add all entries to the outermost clause itself. But it repeats the text of some expressions, and SQLite plans an entry with two uses as one materialized table. A pass over
the finished text gives each copy its own entries, as it had before.

**Remains.** About 30 nested function calls still get `54001`, a documented limit.

**Cost.** One scan of each generated statement. Not measured.

**Test.** `tests/cluster/test_nested_subqueries.py` nests six kinds 14 deep. `test_plan_shapes.py` no longer excuses three statements.
A build that hoists every subquery of every statement gave no difference in 50,366 statements of both differential suites.
