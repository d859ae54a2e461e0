# PostgreSQL's types on SQLite

## Problem

SQLite has five storage classes and lenient semantics. Kintsugi must give PostgreSQL's answers, keep
using indexes for typed comparisons, and do so on a worker with thousands of open connections.

All timings are from one throwaway microbenchmark (three runs each) on the shared 32-core build
machine at a load average of about 18, so they are upper bounds.

## Registering functions

There are about a thousand overloads.

| Option | Per connection | Memory per connection |
|---|---|---|
| One SQLite function each (measured with 1,000 empty ones) | 742-771 us | 120,704 bytes |
| Dispatchers with a constant id argument (chosen) | 4.9-5.8 us | 1,480 bytes |

At 3,000 connections the first costs 362 MB. Registering only the names that a statement needs was
not built: triggers and expression indexes name functions too, so storage would have to scan the
schema as well.

The price of a dispatcher is a hash lookup per call. Over a million rows, `max(a + 1)` takes 68-82 ms
with SQLite's unchecked addition and 139-155 ms through the dispatcher: about 70 ns per checked
operation. A parcel update makes one such call, so this was not tuned further.

The id is a hash of the name and parameter types, not a table index, because it is stored in schemas
and logs and must survive new functions. It is the last argument: SQLite's parser stack holds 100
entries, and a left-nested call uses fewer of them when the nested operand comes first.

## Encodings

- **numeric** is its output text under a collation. A byte-ordered key would have to drop the
  display scale (`1.0 = 1.00`, but they print differently), and a scaled integer covers only columns
  with a small declared precision, so every expression would need two forms. With text, output is a
  copy (9-11 ns) and input with rounding needs no big-number arithmetic (48-60 ns). `sum` takes
  138-147 ns per row, scan included.
- **NaN** is the text `'NaN'`. SQLite turns a real NaN into NULL, and it sorts text above numbers,
  which is where PostgreSQL sorts NaN. Float columns have no affinity: REAL affinity stores -0 as 0.
- **Arrays** carry their element type, so one collation serves all of them.
- **jsonb** is its output text, parsed again by each operator. That is simple, but slow for large
  documents; a binary layout is the next step if it matters.

Other conversions: bigint in 38-41 ns, out 21-24 ns; timestamptz in 63-81 ns, out 62-73 ns.

## Errors

Inside `src/types` a data error is a C++ exception, converted at every entry point. Returning
`Result` from each arithmetic helper would have put a check around every subexpression of the date
and numeric code, for a path that ends the statement anyway.

## What the differential test found

The first 200,000 generated calls had 423 differences, in about a dozen groups. The wrong guesses:

- That leaving out a type is harmless to overload resolution. `trunc('1')`, `age('...')` and
  `unnest('{}')` are ambiguous in PostgreSQL only because of `macaddr`, `xid` and `tsvector`
  overloads. Those overloads are now declared and refused.
- That PostgreSQL 15 reports every overflow. `age('infinity')`, `make_interval` and `width_bucket`
  return wrapped values; Kintsugi refuses those arguments.
- That a cast of a non-NULL value is not NULL. `'infinity'::timestamp::time(3)` is, and rounding it
  gave `00:00:00`.

To check that generated queries do not depend on the plan, the test was first run with PostgreSQL on
both sides, one with sequential scans, hash joins and hash aggregation disabled: 70,437 statements,
no difference.

Through a cluster, the first 28,000 statements found a stack overflow in the planner and three wrong
answers or errors. A first run of 1,000,026 statements (seeds 1000 to 3805) had 10 differences from
four causes. A second (1,000,293 statements, seeds 4000 to 6804) had three: an unchecked
`width_bucket` result, a per-shard `count(DISTINCT key)` that counted keys twice when another
`DISTINCT` aggregate split the groups, and the last one below. Four causes in all were SQLite 3.40's behaviour:

| SQLite | Defence |
|---|---|
| `min` and `max` ignore `FILTER` when the start of a window frame moves. | The condition becomes a `CASE` around the argument. |
| A scalar subquery on the NULL side of an outer join stays NULL after the first unmatched row. One statement in the million showed it. | `coalesce(subquery, NULL)` makes SQLite overwrite a copy. |
| `ADD COLUMN ... DEFAULT 64.0` reads back as the integer 64, and numbers below about 1e-290 are misread. | A cast to REAL; defaults below 1e-280 are refused. |
| `GROUP BY` and `ORDER BY` of a subquery cannot name an outer column. | Such keys are computed one level below. |

One difference was PostgreSQL 15.18's own. With `a` holding one row and `b` none,
`SELECT count(*) FROM a LEFT JOIN b ON a.k = b.k WHERE (b.k = ANY ('{}'::int[]))::int = 0` gives 0,
and gives 1 if the join is put in a subquery with `OFFSET 0`. `NULL = ANY ('{}')` is false, so 1 is
right. Kintsugi keeps such rows.

A later million statements on new seeds met that bug again, and nothing else. In seed 501039 a subquery
on the nullable side of a join selects `(id <= ANY ('{}'))::int`. PostgreSQL gives 0 for an unmatched row,
and NULL, like Kintsugi, once the subquery has `OFFSET 0`. Seed 5067 meets the first form.

## The long runs

| seeds | statements | differences |
|---|---|---|
| 1000-3805 | 1,000,026 | 10, from four causes |
| 4000-6804 | 1,000,293 | 3: `count(DISTINCT key)` beside another DISTINCT aggregate, the range of `width_bucket`, and PostgreSQL's own wrong result |
| from 0, after those fixes | 1,000,308 | 0 |

None of these runs found that RE2 gives a capture group the first alternative that fits, where
PostgreSQL gives the longest. It was first documented as a difference, which left a wrong answer in
place. Captures beside alternatives are now refused, also where the two would agree.
