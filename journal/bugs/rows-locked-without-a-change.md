# Rows that a statement locked without changing them were not locked

**Found by** a tester, a model, who read the code of [the table-scoped locks](../table-scoped-locks.md). Each case lost an update without a fault.

| how it showed | cause | fix |
|---|---|---|
| A write under key or shard locks, with `FOR UPDATE` or `ON CONFLICT DO UPDATE ... WHERE`, lost its row locks after 1 to 2 s of idleness on each shard where it had changed nothing. | An idle transaction gives up `kExclusive`, and keeps the table locks of its writes. A write without changes got none. | An execution reports whether it has locked a row, and the write then gets `kUpdate` on its tables. |
| After a large `COPY`, such a write of another table locked nothing. A one-row write locked its whole table instead, which hid a queue's jobs. | A transaction with a shard lock collected no row locks, as if that lock still covered all tables. | Each write of a transaction that asks for row locks collects them. |
| `WITH s AS (SELECT ... FOR UPDATE)` on several keys locked only the keys that the enclosing statement needed. | The query was part of the enclosing step, which routing and the key search narrow. | Conditions no longer narrow a locking query's keys. One on several keys is a step of its own below a join or in a subquery, which a shard evaluates only if the other operand has rows there. One on a single key shares only a step that runs on that key, so a queue keeps its one round trip. |

**A regression, and its fix.** The first version made every enclosed query of several keys a step. A tester, a model, found that `UPDATE t ... FROM (SELECT ... FROM t FOR UPDATE)` of 40,000 rows of 1.5 KB then took 18 s instead of 0.45 s, and failed with `54000` at 200,000,
because each shard got all rows. A correlated subquery beside such a query read its whole table. The step is now shared again if nothing joins the query, or if the statement writes exactly its rows.

**Cost.** A write that joins a locking query of several keys to another table, or with further conditions, sends the selected rows through the coordinator. If the query has no condition, the coordinator joins the tables instead.

**A second regression, and its fix.** Such a write sent all selected rows to each shard, and got `54000` beyond 256 MiB. As the tester suggested, a locking step whose keys come from an input of 1 MiB or more now sends each shard only the rows with its keys (`Step::keyed_input_index`).
Its targets and locks are unchanged. Each shard still gets all rows if the join is not on the distribution column, or if the step reads them a second time. `test_write_joins_a_locking_query_that_is_too_large_for_one_shard` shows it.

**Tests.** `test_idle_transaction_keeps_the_rows_that_it_locked_without_a_change`, `test_write_after_a_bulk_load_locks_exactly_its_rows` and `test_the_keys_of_an_enclosing_statement_do_not_narrow_a_locking_query`.
Another model wrote `test_enclosed_locking_queries.py`, which showed that the first version still let a query on one key share a step on all shards.
