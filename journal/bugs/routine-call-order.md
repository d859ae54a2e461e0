# Functions ran in another order, or for other rows, than in PostgreSQL

A model that had not written the code compared 130 cases with PostgreSQL, and found 15 kinds of wrong answers without any fault. Most had one cause: a plan's step makes all its calls
before the next step begins, and each step sees all earlier writes, whereas PostgreSQL finishes one row at a time under the statement's own snapshot.

| kind | now |
|---|---|
| A statement, or its `STABLE` function, saw the writes of its other functions, of its `BEFORE` statement trigger or of itself. Two calls for each row ran column by column. | Each statement records which tables its calls use, and refuses these with `0A000`. |
| `SELECT INTO` and scalar SQL functions ran their calls for all rows. | The query gets a `LIMIT`. |
| `OR` in a filter did not guard a volatile call; nor did `FILTER`. | Guarded; refused. |
| `DELETE ... USING` fired a trigger for each joined row. | Rows are made distinct first. |
| An inlined trigger raised the error of a branch that no row took, or dropped that of an overwritten value. | Such a trigger is interpreted. Two simpler rules, against any constant call and any second assignment, refused a trigger of the existing tests. |
| `WHEN OTHERS` caught a refusal, and committed another result. | No handler catches one. |
| An `AFTER` trigger's `WHEN` called its function after the statement. | Only `IMMUTABLE` functions are accepted there. |
| A cascade did not fire `UPDATE OF` for an unchanged column of its key. | It counts all the key's columns. |

Real support for the first row needs command ids, so that a statement can ignore its own transaction's later writes. Tests: the last four scripts of `sql_corpus/routines.sql`.
