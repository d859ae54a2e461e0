# W51: sequence calls ran in the wrong order, or twice

**Found.** By a model that compared statements with PostgreSQL. `VALUES ((SELECT currval('t_id_seq')))` stored the previous row's id, and `ORDER BY nextval('s')` drew a second value.
The same model suspected that `COPY ... WHERE` draws no defaults for the rows that it skips, which was so.

**Cause.** Each call is a step, and steps ran in the order in which the generator met them: values as written, then defaults, and a select list's subqueries before its own calls.
PostgreSQL evaluates a written row in the order of the table's columns, and a select list from left to right.

| statement | now |
|---|---|
| `INSERT` of one row, `UPDATE`, `MERGE` | Values and defaults are one list, sorted by column. |
| `INSERT` of several rows that also draws from a default's sequence | The default's draw joins the source's, so they alternate row by row. |
| A subquery that uses the sequence of a call beside it | It runs before or after all calls, as the text requires. Between two calls, after a call on several rows, or beside a call of `SET`, it gets `0A000`. |
| A sort key that repeats a call of the select list | It is that call, for lock functions too. |
| `COPY ... WHERE` | The condition stays above the defaults. |

**Cost.** `COPY ... WHERE` into a table with a serial column has one more step. Not measured.

**Tests.** The three scripts "the calls of ..." in `tests/cluster/sql_corpus/skipped_rows.sql`, and `test_copy_draws_defaults_for_the_rows_that_it_skips`.
