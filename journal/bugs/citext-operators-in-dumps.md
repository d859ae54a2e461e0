# A dump lost the schema of citext operators

A view is stored as its author's text, and a dump is restored with an empty `search_path`. PostgreSQL then resolves `a = b` on `citext` to the operator of `text`, without an error.
A restore into Kintsugi was right, because its operators ignore the path. The same held for `min`, `max`, `strpos` and a trigger's `WHEN`, and in
checks, defaults, indexes and generated columns for `strpos`, `NULLIF` and `IS DISTINCT FROM`. Writing the test found three more: `OPERATOR(pg_catalog.=)` ignored case,
`public.max(citext)` in PostgreSQL's own dumps did not exist, and a view with `OPERATOR(schema.=)` broke when that schema was renamed.

| option | verdict |
|---|---|
| Replace the operator's token when the view is created | `OPERATOR()` has another precedence, so `a LIKE b \|\| '%'` changes its meaning. It misses existing views, and `IN` or `BETWEEN`. |
| Change the syntax tree, and print it with libpg_query | It loses the author's text, and every dump would depend on that printer's parentheses. Not tried. |
| Compare `lower(a::text)` | The restored view uses no index, and prunes no shards. |
| Rewrite the text in `pg_get_viewdef` | Chosen. The binder reports the nodes that use `citext`. The parser finds their extents: the text that parses to the same tree. No stored form changes. |

Table expressions are printed from the bound tree when they are defined, so those that an earlier version stored keep their text.

## Comparisons without a syntax for the schema

`USING` and `NATURAL` become `ON`, and each unqualified use of a merged column becomes that of its side, or `COALESCE`. A row is compared with a subquery in lower case, which is
what `citext` does. That costs the restored view an index for those fields, but keeps the hashed lookup that a correlated `EXISTS` would lose.

A join with an alias, `(a JOIN b USING (n)) j`, would have two columns `n` under `ON`, so it becomes a subquery that lists its columns. If an inner query reads `n` and hides the name `a`, the first form does not bind.
The merged columns then come from a `LATERAL` subquery beside the join. A view keeps its text only if neither form binds.

That happened if it grouped such a join by a member's primary key and read that member's other columns, because a subquery hides the key. Those columns now become keys of the `GROUP BY`, which changes no group.
`json` has no equality, so the subquery returns such a column as text, and each use casts it back. Rejected by reasoning: dropping the alias, since the members' names could then capture references to an outer query.

Test: `test_dump_of_extensions.py`.
