# Equal subqueries did not match in GROUP BY, DISTINCT and ORDER BY

**Found by** a model that tested clients independently.

**How it showed.** A subquery in the select list that `GROUP BY` repeated gave a false `42803`, and one that `ORDER BY` repeated under `DISTINCT` gave `42P10`.
Django generates the latter. Two calls over one window whose key had a subquery could see its peers in different orders.

**Cause.** Each occurrence is bound to operators of its own, and expressions compared those by address.

**Fix.** During binding, two subqueries of one scope are equal if their syntax trees and outer references are. A literal template that relies on this requires their literals to be equal.

**Cost.** The binder copies each subquery's syntax tree. Not measured.

**Test.** The script "a repeated subquery matches in GROUP BY, DISTINCT, ORDER BY and windows" of `tests/cluster/sql_corpus/evaluation_rules.sql`.

A later tester, also a model, found that `GROUP BY (a, b) = (SELECT 1, 2)` still gave `42803`, because a row comparison binds its subquery by itself. It is now matched as a whole
(the script "the comparison of a row with a subquery matches in GROUP BY").
