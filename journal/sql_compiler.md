# Compiling PostgreSQL's SQL to steps of SQLite

## Problem

Workers run SQLite, and clients expect PostgreSQL's answers over tables that may be plain, replicated or
spread over 64,000 shards. The point statements of the parcel mix must cost the coordinator almost
nothing, and any other statement must be right or refused.

## Decisions

Only the chosen options were built. The others were rejected on paper, for the reasons given.

**Operators with statement-wide variable ids, not query blocks.** Every column of every relation gets
one id. Cutting the tree is then one operation: put a gather above a node, and its parent reads the same
ids from an input. No expression is rewritten. With query blocks, each of pushdown, partial aggregation,
semi-join and the general fallback would have needed its own renaming of columns.

**One bottom-up property, `Location`.** A node is anywhere, on the shards of some keys, or nowhere. A
node that is nowhere gets remedies in order: evaluate its host calls and uncorrelated subqueries first,
split it (filter, aggregate, limit), and last gather its operands. The last one always works, so there
is no "query too complex to distribute" error. A correlated subquery uses the same rule with the outer
column as its key. There are no statistics: a write must get the same plan on both placements, and a
cached plan must not go stale. The price is a fixed guess of what is small (`docs/sql.md`).

**A plan is data.** The executor sees SQL text, value sources, row sources and a route. Sequences and
administrative functions are steps, so that nothing waits inside SQLite.

**Flat SQLite text.** SQLite's parser stack holds 100 entries. Each SELECT that cannot be merged with its
parent becomes an entry of a WITH clause, so 50 nested FROM subqueries compile. Expression subqueries
still nest: 9 levels of `IN (SELECT ...)` or 30 of function calls work, and one more fails with `54001`. Deep subqueries
were [hoisted later](bugs/parser-stack-overflow.md).

**Literals as parameters, without parsing.** The options were to parse every simple query, to
normalize with `pg_query_normalize` (which parses too), or to scan. Replacing literals by `$n` in the text
changes answers: `ORDER BY 1`, `varchar(10)`, `GROUP BY a + 1`, the type of `-2147483648`, and errors in
folded constants. So the original text is compiled, and each constant remembers how it derives from the
literals. A pass may look at a constant's value only through `ReadConstant` or `AreEqual`, which record
"this literal is fixed" or "these two are equal". A literal that the binder never bound is fixed, so a
forgotten case costs a cache miss and not a wrong answer.

Thread CPU time in microseconds, lowest to highest of three runs of 1,000 (10,000 for the last column;
1 and 10 for the last row), on a 32-core VM that was fully loaded by other work:

| statement | parse | bind, plan, generate | scan and bind literals |
|---|---|---|---|
| point read | 18.5-20.1 | 8.6-9.4 | 0.20-0.23 |
| last 10 events, with a join | 32.6-33.5 | 20.3-21.6 | 0.58-0.61 |
| one-row insert | 11.9-12.0 | 10.3-11.8 | 0.41-0.47 |
| point update | 19.0-19.2 | 16.0-17.3 | 0.61-0.63 |
| insert of 1,000 rows | 5,455-5,737 | 2,612-4,280 | 631-681 |

Compiling each statement would have cost more than the 20 us roofline of a whole operation.

**Replay.** In a write, every LIMIT, `row_number` and order-sensitive aggregate over a table gets
tie-breakers, and `UPDATE ... FROM` picks the least of several matches. What still follows the scan order
is which row gets which `random()` value and which rowid. That order is the same on both placements,
because they have the same SQLite, the same schema and no statistics.

## What SQLite needed

| behaviour | defence |
|---|---|
| An explicit COLLATE leaks up through CASE and function arguments, so text would sort as numeric. | A text result that contains one is given its own collation again. |
| For a value, AND and OR evaluate every operand, so `x <> 0 AND 1 / x > 0` fails. | Such an expression is evaluated inside CASE. |
| Merging subqueries copies expressions: `random()` runs at each use, and `a + a` nested 60 deep has 2^60 nodes. | `LIMIT -1 OFFSET 0` stops the merge. |
| An integer in ORDER BY or GROUP BY is a position. | A constant term becomes NULL. |
| A scalar subquery ignores extra rows. | It is counted, with `LIMIT 2`. |
| A subquery of UPDATE sees rows that are already changed. | The source is materialized, and joined by primary key. |
| An upsert updates a row twice. | A window counts the proposed keys. |
| A merged LEFT JOIN subquery does not make an outer query's column NULL. | See below. |
| No LATERAL. | A correlated subquery packs its rows into a value, and a table-valued function unpacks them. |

## Bugs and wrong guesses

- I assumed that a subquery's ORDER BY and GROUP BY can name an outer query's columns. SQLite does not
  resolve them there. The differential test found it.
- Splitting the local conditions off a correlated filter recursed without end when the child was
  correlated too. The differential test found it.
- `tests/cluster/test_plan_shapes.py` found one wrong answer in its first 300 seeds of 250 statements,
  and it was SQLite's. When 3.40 merges a subquery into a LEFT JOIN, a result that is a plain column of an
  outer query keeps its value in unmatched rows. A unary plus avoids it. That run also met the parser
  stack's limit once. After the fix, 400 seeds (100,000 statements) showed no difference.
- That test then tolerated the parser's limit twice per seed, which was too loose: it allowed 24 refusals
  in the 12 default seeds, which have none, and 1,000 in 500 seeds, which have 3. It now names those 3
  statements and requires `54001` of them.
- Bounding the syntax tree's depth was not enough. A flat list of WITH queries that each read the last one
  twice expands exponentially, and one that reads it once builds
  an arbitrarily deep tree. Both the expanded size and the depth are now bounded in the binder.
- To let SQLite match expression indexes, the first version inlined every literal of a condition on an
  indexed column. `lower(email) = 'x'` then missed the plan cache for every address. Now only the literals
  inside the indexed expression, or compared with a partial index's column, are inlined.
- The corpus and the generated tests have no concurrent sessions. They check answers, not locking.
