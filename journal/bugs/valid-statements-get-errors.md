# W59, W60: valid statements got errors

**Found.** By a model that compared statements with PostgreSQL.

| statement | error | cause | fix |
|---|---|---|---|
| `ORDER BY flag AND x`, where a view defines `flag` as `false` | `XX000` | SQLite's parser turns `0 AND x` into the column position 0. | The operand is `(+0)`. |
| `GROUP BY a + 1 HAVING a + 1 > ALL (SELECT ...)` | `42803` | The binder moves the left operand into the subquery. | Such operands are matched with the keys there. |
| `nextval('order')`, `DEFAULT nextval('ticket-number')` | `42602` | The name was parsed as SQL, in two ways. | All callers use the parser of `regclass`. |
| `FETCH FIRST $1 ROWS WITH TIES` with NULL | `2201W` | The rule for a literal was applied to a value. | NULL means no limit. |
| A recursive term that reads its query through an inner `WITH` query, in a subquery or aggregate | `42P19` | PostgreSQL's rules were applied to the inner query's references. | `0A000`, since SQLite reads a work table only once, in the term's own `FROM`. |

**Cost.** None.

**Tests.** `tests/cluster/sql_corpus/rare_forms.sql`.
