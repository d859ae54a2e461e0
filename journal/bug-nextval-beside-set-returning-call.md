# nextval beside a set-returning call lacks PostgreSQL's gaps (open)

**Found by** a model that compared fixed queries with PostgreSQL independently.

**How it showed.** Over two rows, `SELECT nextval('s'), generate_series(1, 2) FROM t` draws 1, 2, 3 and 4. PostgreSQL returns 1, 2, 4 and 5. The values are unique in both.

**Cause.** PostgreSQL draws one more value after the last output row of each input row, and discards it. Kintsugi draws one for each output row. That is inferred from the results.

**Fix.** None was attempted.

**Expected to fail.** `test_nextval_beside_a_set_returning_call_has_the_values_of_postgres` in `tests/cluster/test_open_residual_bugs.py`.
