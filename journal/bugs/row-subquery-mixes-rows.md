# W5: a row subquery took its fields from different rows

**Found.** By a model that tested the answers of single statements independently. `SET (name, phone) = (SELECT name,
phone FROM couriers LIMIT 1)` stored a pair that no courier had.

**Cause.** Each field was a scalar subquery that selected only that field, so SQLite scanned another covering index for
each.

**Fix.** This concerns subqueries that are volatile or depend on an order. An uncorrelated one is a step, which runs
once. A correlated one in a comparison makes the comparison itself, as one scalar subquery. A correlated one in `SET` is
bound once, and every column selects from the same text with all the fields, in the same clause, so SQLite plans each
alike. A lateral join would evaluate it once, but `ON CONFLICT DO UPDATE` has no place for one. Volatile row subqueries
now work, except correlated ones in `SET`, which stay refused.

**Cost.** One more step for an uncorrelated subquery of this kind. A comparison with a correlated one uses no index of
the outer table. Not measured.

**Test.** The script "the fields of a row subquery are of one row" of `tests/cluster/sql_corpus/evaluation_rules.sql`,
which `test_evaluation_rules.py` runs.
