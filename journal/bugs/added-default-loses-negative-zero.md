# An added column's default of -0 became 0

**Found by** a model that tested the clients. One transaction inserted a row, added a `float8` column with `DEFAULT '-0'`, and wrote again. The first row had `0`.

**Cause.** The earlier `INSERT` does not name the new column, so it takes SQLite's default, which was `-CAST('0' AS REAL)`. SQLite evaluates a default in one way for old rows, and in another for an `INSERT`, where a negation is `0 - x`.

**Fix.** The default is `CAST(x'2d30' AS REAL)`, which is -0 in both. `CAST('-0' AS REAL)` and `-0.0` failed: they lose the sign in old rows.

**Cost.** None.

**Test.** `test_added_column_keeps_a_default_of_negative_zero`.
