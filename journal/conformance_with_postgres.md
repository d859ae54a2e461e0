# Conformance with PostgreSQL

## Problem

A million generated statements agreed with PostgreSQL, yet ordinary ones did not. The generator uses only
supported names, one statement at a time, so it never reached session state, sequences or refusals.

## Method

We ran 76 of PostgreSQL 15's regression files statement by statement on Kintsugi and on PostgreSQL 15.18, once with
plain and once with distributed tables: 30,434 statements. A statement that Kintsugi refuses is not sent to
PostgreSQL, so both keep the same state. The files are not in this repository.

On 0.3.0, 64 distinct statements gave another value and 360 failed with an error other than `0A000`. The first guess,
that each other value was our fault, was wrong: most depend on the order of unsorted rows, and in several the branch's
expected output agrees with Kintsugi and not with 15.18.

Lists of PostgreSQL's names that were filtered by judgment were the largest cause of wrong errors.
`tests/cluster/test_refusals.py` now derives every function, operator, cast, setting and zone abbreviation from a running
PostgreSQL.

Our `exp`, `ln`, `log` and `power` of a `numeric` use other algorithms than PostgreSQL's. We left them, after 100,000
calls in ten families of arguments gave equal text.

## A mistake

Sending `extra_float_digits` to the shards corrupted indexes on `x::text`: PostgreSQL declares that cast immutable
although it follows the setting, so a `DELETE` computed another key than the `INSERT` had. Stored text now ignores
the setting, and statements call another function. A test checks that no function which PostgreSQL declares stable can
be indexed.

## Decisions

| question | options | choice |
|---|---|---|
| `nextval` in a branch | Refuse it; draw lazily inside SQLite; give the draw a guard. | A guard. Refusing breaks `coalesce($1, nextval(...))`, and a draw may wait for Raft, which a SQLite function cannot. The guard is evaluated twice, so a volatile one is refused. |
| Several calls on one sequence per row | Run all steps row by row; refuse. | Row by row costs a metadata commit per row. Plain `nextval` calls share one step, `currval` after `nextval` reads its column, and the rest is refused. |
| `clock_timestamp()` | A counter added to the statement's time; the coordinator's clock. | The clock. A counter would replay, but is not the time after a lock wait. An `UPDATE` with the call becomes a multi-step write. A `CHECK` still runs on the shard, so each step carries the time at which it was sent: otherwise `CHECK (at <= clock_timestamp())` would reject its own default. |
| `COLLATE "C"` | Refuse it; a field on every expression; a cast node. | A cast node, from which the binder derives the collation on demand. psql's own queries use `COLLATE`, and `name` has that collation implicitly. |
| Character classes | RE2's general categories; the C library's tables; ICU's properties. | ICU's, cut to Unicode 14, because the C library's locales may not be installed. With the categories, `\w` missed 1,404 of the first 131,071 code points, among them the vowel signs of Hindi. The corrected functions have new ids, since an index that 0.3 built must keep its keys. |
| A client's half-close | Treat it as a close; ignore it until the next read, as PostgreSQL does; probe. | Probe with a ParameterStatus message. Ignoring it would let the query of a client that has gone run on. |
| Literals of a prepared statement | Extra parameters; a plan of the session's own. | Its own plan, for `PREPARE` and for a named statement that has such a literal. Other statements still share plans. |

## A second run, with views and transactional schema changes

These features admit about 350 more of the statements, and blocks that create tables now stay transactions. We also ran the files for views and `ALTER TABLE`, and about 1,400
random sequences of transactions that mix schema changes, writes, savepoints and deferred keys.

| finding | change |
|---|---|
| `ON UPDATE CASCADE` ignored a change to an equal value, such as `-0` to `0` or `1.0` to `1.00`. | Referential actions compare representations, as PostgreSQL's do. |
| A view over `(a CROSS JOIN b) j (p, q, ...)` returned other columns after `a` had gained one. | Such a view is refused. |
| A cascade from a reference table got a false `23503` if another foreign key covered the same column. | That cascade now carries the unpublished reference rows. |
| Removing a reference key under a deferred foreign key, and then dropping that constraint, always got `40001`. | The transaction is staged, as with an immediate key. |
| A view accepted `FETCH FIRST NULL ROWS WITH TIES`. | It gets PostgreSQL's error. |

A model that had classified none of the earlier differences checked them again. For all 13 that were called bugs of 15.18, the branch's expected output agrees with Kintsugi.

`pg_proc` lists no built-in function, so a search by name reported that an existing one is missing. `pg_dump` reads that relation, so only
a condition on `proname` or `oprname` is refused. A count of its rows is still 0. At `c918d56` the 76 files then had no wrong value or
error outside the exemptions, of which one is that an `UNLOGGED` table shows as permanent.

A million generated statements at that commit had one difference, in seed 8200306. It is a fault of PostgreSQL 15.18, which turns a left join
into an inner one under `(x <= ANY ('{}')) IN (SELECT ...)`. For a row whose `x` is NULL, PostgreSQL itself gives true for that expression in
the select list, and yet drops the row when it is the `WHERE` clause.
