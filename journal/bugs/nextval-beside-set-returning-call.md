# nextval beside a set-returning call lacked PostgreSQL's gaps

**Found by** a model that compared fixed queries with PostgreSQL independently.

**How it showed.** Over two rows, `SELECT nextval('s'), generate_series(1, 2) FROM t` draws 1, 2, 3 and 4. PostgreSQL returns 1, 2, 4 and 5. The values are unique in both.

**Cause.** PostgreSQL draws one more value after the last output row of each input row, and discards it. Kintsugi draws one for each output row. That is inferred from the results.

**Fix.** The binder adds one row after each input row's results, draws for it too, and then filters it out (`DrawsAfterLastRow`). As in PostgreSQL, it does not if the
set-returning call is inside an expression, or is a sort key while `nextval` is not. With `LIMIT` or `OFFSET`, and with only `nextval` as a sort key, the statement gets `0A000`.
An outer condition on the set's column also ran before the draw; it now runs after it.

**Cost.** Such a query sorts each input row's results. That was not timed. Functions such as `pg_advisory_lock` get the extra call only beside a `nextval`.

**Test.** `nextval_beside_a_set_returning_call` in `tests/cluster/sql_corpus/evaluation_rules.sql`.
