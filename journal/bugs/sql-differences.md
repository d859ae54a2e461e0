# Three statements differed from PostgreSQL

A model that had not written the code found these by running each statement on both systems.

| statement | error | fix | test in `sql_corpus/objects/` |
|---|---|---|---|
| `FROM a.t, b.t` without aliases | `42712` | A scope item without an alias has its schema. A name that two share is `42P09` unless it is qualified. A view refuses it, since its stored text has no schemas. | `shared_names.sql` |
| A prepared statement with an enum literal, after `RENAME VALUE` of that label | `22P02` | The plan records the literal's value. Before a recompilation, the syntax tree gets that value's current label. Keeping the old catalog instead would pin its memory. | `enums.sql` |
| `GROUP BY` or `DISTINCT` with a second call of a function that reads tables | `42803`, `42P10` | Inlined calls with equal arguments are equal subqueries. Other calls are matched by their arguments, and a key's calls run before the grouping. | `grouped_calls.sql` |
