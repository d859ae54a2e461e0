# Functions and triggers

Functions or `DO` blocked 17 of 22 public applications' schemas, and triggers 10. Nothing here has been timed yet.

| question | options | choice |
|---|---|---|
| Parser | libpg_query's PL/pgSQL parser, as planned; our own | Our own, for statements only. The library refused `r.a := 3` for a `record` and for a `%ROWTYPE` variable, and lists no parameters. |
| Variables in SQL | Text substitution; an outer scope of the binder | The scope. It finds ambiguous names, and `NEW.*` and `to_jsonb(NEW)` needed no new code. |
| Rows for `AFTER` triggers | `RETURNING` joined with the source; the shard's write set | The write set. `RETURNING` has neither an upsert's old row nor cascades. Captured rows are kept by write, so undoing a write drops them. |
| Interpreted `BEFORE` triggers | One write per row; one routine step before one write | The step, which keeps batches. A trigger then misses its statement's earlier rows, so using that table is refused from the second row on. |
| Statements outside a block | The session's implicit block; a transaction in the executor | The executor, which can retry after a failover unless a notice or a system routine had an effect. |
| `STABLE` functions | Share one snapshot; refuse a second read | Refusal for now. A transaction's snapshot opens on every worker. Sharing it is the next step. |

The comparison with PostgreSQL (`test_routines.py`) found three errors in the first version. Triggers ran before `UPDATE ... FROM` had removed
duplicate matches, and so fired twice. An inlined set-returning function crashed the binder, which expected an ordinality column. A wrong
argument name gave `0A000` and not `42883`.
