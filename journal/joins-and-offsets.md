# Joins without an index, and large offsets

## Problem

Four ordinary shapes took minutes where PostgreSQL takes milliseconds or seconds. All four come from SQLite 3.40's planner.

| shape | cause | change |
|---|---|---|
| An equality join or correlated subquery without an index | SQLite builds no automatic index on a `WITHOUT ROWID` table, a virtual table or an expression. | `generator/access_paths.cc` finds the join order that needs the fewest temporary indexes. Those operands are materialized with their keys, and SQLite indexes the copy. |
| Many tables, with filtered reference tables | `kintsugi_rows` estimates 2 rows for any equality. So SQLite put 67 products in the outer loop and scanned the shard for each. | A row set from which the other tables cannot be searched is forced into an inner loop. |
| A join condition in each operand of `OR` | Neither planner saw an equality. | `planner/disjunctions.cc` factors it out, and derives a filter for each table. |
| `ORDER BY ... OFFSET` | Under a `LIMIT`, SQLite sorts by inserting into a B-tree, and `OFFSET` needs a `LIMIT`. | Above 10,000 rows, a subquery without a limit uses the merge sort. Counts may be parameters, so the statement has both sorts and gives one of them `LIMIT 0`. |

## Figures

`bench/compare/compare.py --parcels 1000 --server-cores 0-6 --client-cores 7 joins offsets` on an 8-core VM with 24 shards, in
milliseconds. The timeout is 10 s. Every result equalled PostgreSQL's, where it finished.

The new version alternated with PostgreSQL; 0.3.0 ran once, earlier. "Reference" and "distributed" are the kinds of the product and buyer tables.

| query | 0.3.0 | now | PostgreSQL |
|---|---|---|---|
| 8 tables, reference | timeout | 41 / 47 / 38 | 40 / 45 / 44 |
| 8 tables, distributed | 47 | 42 / 54 / 51 | 43 / 46 / 44 |
| condition in each `OR` operand, reference | timeout | 26 / 37 / 33 | 35 / 38 / 37 |
| the same, distributed | timeout | 31 / 38 / 35 | 41 / 44 / 35 |
| self-join of 24,000 rows | timeout | 54 / 58 / 53 | 22 / 23 / 25 |
| left join on numeric expressions | timeout | 52 / 93 / 79 | 41 / 41 / 42 |
| correlated subquery | timeout | 71 / 70 / 44 | timeout |
| join across shards | 86 | 70 / 86 / 71 | 85 / 85 / 102 |
| `NOT EXISTS` across shards | 188 | 161 / 170 / 183 | 45 / 56 / 69 |
| all 300,000 sale lines, reference | 59 | 73 / 76 / 56 | 61 / 91 / 81 |
| the same, distributed | 175 | 272 / 180 / 335 | 71 / 108 / 68 |
| 5 million rows, `OFFSET 4999990` | timeout | 6,498 / 6,053 / timeout / 7,716 | 4,712 / 5,662 |
| `LIMIT 10 OFFSET 2500000` | 8,757 | 4,440 / 4,023 / 5,235 / 4,041 | 3,215 / 4,132 |

An earlier run of PostgreSQL was faster: 13 for the self-join and 25 for the left join. The offset rows are from successive builds, and a
differential run shared the cores during the third. The slower distributed join of all sale lines is not explained.

## Failed attempts and wrong guesses

- **A materialized `WITH` query alone** does nothing. SQLite merges it unless it has an `OFFSET`. Its index needs the affinity of the
  other operand, so keys get a `CAST`. SQLite made the copy the outer loop of a function, so the order is forced. And it
  does not know that `UPDATE ... SET` repeats a subquery, so a one-row outer loop with a high estimate precedes the copy.
- **Any condition on an indexed column counted as an index search.** That left `a.x = b.x AND a.id < b.id` quadratic. A join now needs two bounds.
- **We expected SQLite to index every grouped subquery.** It does not for a key without affinity, such as `count(*)`.
- **A copy in the subquery's own `WITH` clause** overflowed SQLite's parser stack in a generated statement. Copies are now in the statement's clause.
- **A `WHERE` guard chose between the two sorts.** SQLite tested it on each row, so the unused sort scanned the table, and a small offset cost 45% more CPU time.
- **Not tried: other estimates for `kintsugi_rows`.** A statement that 0.3 logged must replay with the same plan.

A subquery for the first rows in an index's order gets no temporary index: the scan stops at its first match, where the index would return the whole group.

## A search for other quadratic shapes

We ran 76 statements on tables of 40,000 rows beside PostgreSQL. These reached the timeout of 1,200 ms. Each figure is one run on a busy machine, in milliseconds.

| shape | cause | change | now | PostgreSQL |
|---|---|---|---|---|
| A join of one tenant's rows on an unindexed column | The primary key's prefix counted as an index search. | That tenant's rows are copied and indexed, which reads no more than one search did. | 40 | 17 |
| A join across shards on an integer and a `numeric` | `kintsugi_rows` hashes only columns without a collation. | A temporary index on all keys. | 64 | 23 |
| `(a, b) IN (SELECT ...)` without an index | It became a join that nothing indexed. | It stays a lookup in a set. | 70 | 32 |
| `(a, b) NOT IN (SELECT ...)` | After each miss SQLite scans the set for NULLs. | Only the members with a NULL are scanned. | 81 | 25 |
| `<> ALL` of 20,000 elements | The array was unnested for each row. | A set, as for `= ANY`. | 32 | 14 |
| `avg` of a `numeric` over a moving frame; also `sum`, variances and `bool_or` | The frame was added up again for each row. | Exact accumulators remove the row that leaves. | 180 | 42 |

## Left

- The temporary index is a B-tree that one thread fills in random order; its functions lead the self-join's profile. A hash table would need a new virtual table.
- An index that serves part of a join's equalities is trusted, so a join on the distribution column and an unindexed one is quadratic within a key, unless the statement names that key.
  Without statistics a copy could be far worse: ten rows that join a large table would copy all of it.
- A join on only a range is quadratic with a reference table or with rows from other shards, which have no ordered index. So is subscripting each element of a long array.
- A search of a spilled intermediate result decoded a 256 KiB batch for each row. Searched batches are now cached, up to 128 MiB for each input. Beyond that the cost remains. This was not timed.
- A fault that 0.3 has too: `UNION` or `IN` over the `bpchar` values `' '`, `''`, `' '` in that order fails with `XX001` (differential seed 702381).
  SQLite alone does so under `RTRIM`. A second column avoids it in `UNION`.
