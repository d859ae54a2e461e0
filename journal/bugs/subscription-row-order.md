# A subscription stopped at a row that precedes its parent

A model that had not written the code found it. One statement of the source may write a row before the row that it references, since the key is checked at the
statement's end. The stream has no statement boundaries, so each place that divided the rows could separate the two, and then failed with `23503` on every attempt. Nothing was lost.

| where rows were divided | fix |
|---|---|
| The [halving of a batch](../subscriptions.md#foreign-keys), which was the reported case | It splits where the table or the kind of change differs, and only then inside such a series. |
| Every 2 MiB of a large transaction | The last series of a table that references itself waits for its end, up to 64 MiB. |
| A deletion, in statements of a power of two rows | One statement with arrays of keys. |
| Every 8 MiB of the first copy | After a `23503`, the rest of the table is one `COPY`. A table whose parents come first still commits in parts. |

Moving a failed half's boundary forward by one change was rejected: a real conflict would cost a quadratic number of rows in each retry.
Cycles of several tables and changes of keys still stopped it. [Checks at the commit](subscription-repeats-referential-actions.md) ended that, and replaced the first three fixes.
The first copy's one transaction now lasts to the end of the cycle's last table.

Test: `test_one_statement_may_write_a_tree_in_any_order` in `test_subscriptions.py`, with a case for each row above.
For cycles: `test_two_tables_may_reference_each_other`.
