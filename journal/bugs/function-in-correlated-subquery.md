# An interpreted function in a correlated subquery got `XX000`

**Found by** a tester (a model): `SELECT (SELECT f(id)) FROM t` failed with `variable 1 is not in scope`.

**Cause.** The distributor refuses a correlated call. An earlier pass guards the call with a step of the outer rows, which defines the same variables, and so hid the correlation.

**Fix.** That pass refuses it with `0A000` first.

**Test.** `sql_corpus/objects/rules_of_functions_and_types.sql`.
