# `UPDATE OF` triggers missed `MERGE` clauses and generated columns

**Found by** a tester (a model), in three forms.

| symptom | cause | fix |
|---|---|---|
| A `MERGE` with two `UPDATE` clauses lost audit rows. | The last clause's columns counted for all rows. | Each clause has the columns of all, as in PostgreSQL. |
| `UPDATE OF` a generated column never fired. | Only assigned columns counted. | Those that depend on them count too, and all of them if the table has a `BEFORE UPDATE` row trigger, as in PostgreSQL. |
| A `BEFORE UPDATE` trigger saw a generated column's old value in `NEW`. | `NEW` started as the old row. | It is NULL. |

**Test.** `sql_corpus/objects/trigger_columns.sql`.
