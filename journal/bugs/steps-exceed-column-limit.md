# Open: some statements fail on tables of over 800 columns

**Found by** a model that tested the clients. An `INSERT` into a table of over 800 columns with an interpreted `BEFORE` trigger fails with `XX000`, `no such column: r1.c1601`. At 1,100 columns an `UPDATE` gets `54001`.
At 1,600 columns, upserts and `SELECT * ... ORDER BY c2 + 1` on a distributed table fail like that `INSERT`.

**Cause.** A step reads the rows of an earlier one through `kintsugi_wide_rows`, which has 1,600 columns, as many as a table. These plans pass more values than the table has columns, apparently two for each with a trigger.

**No fix was tried.** SQLite allows 2,000 columns, so a wider module would raise the trigger's limit only to about 1,000. A full fix must pack several values into one column.

**Test.** `test_interpreted_trigger_accepts_a_table_of_810_columns` is expected to fail.
