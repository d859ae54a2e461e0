# A locking subquery ignored the constant of its join

**Found by** a developer (a model), by comparing locked rows with PostgreSQL's.

**Symptom.** `UPDATE mirror ... FROM (SELECT * FROM accounts FOR UPDATE) l WHERE mirror.id = l.id AND mirror.id = 3` locked every account of a plain table. PostgreSQL locks one.

**Cause.** The planner derived `l.id = 3` only for subqueries with an aggregate or a window. It left the others to SQLite, which cannot move a condition below the row locks.

**Fix.** It also derives the equality for a locking subquery. That has no cost.

**Test.** `test_locking_subqueries.py`.
