# The faults of SQLite 3.40's planner

## Problem

Version 0.3 passed a million differential statements, and still returned the first order instead of the
last for `customers LEFT JOIN plans JOIN orders ... ORDER BY id DESC LIMIT 1`. `DELETE ... NOT IN` removed
wrong rows. Both were faults of SQLite 3.40.1 that upstream has since fixed. We stay on Debian's version, so
that set-up needs only Debian's packages.

## Finding the others

1. **The log.** 1,213 commits after 3.40.0 touch the planner or the code generator. We filtered their
   subjects by keyword, read the remaining 412, and read the diffs or tests of about 50.
2. **Upstream's tests on our library.** We ran 283 query test files of upstream's 8e7abfd06f against Debian's
   3.40.1, through a small Tcl driver outside the repository. Two files did not finish. Of about 13,300
   results, 231 differed with the optimizations of version 0.3, and 216 with the allow-list below. Many of
   those are artefacts of the driver or use syntax that we never generate; 33 have RIGHT or FULL JOIN.
   This was the better method: a subject does not say whether 3.40 has the fault. Upstream's newer shell
   scripts (`test/*.sql`) were not run.
3. **A wider differential test**, described at the end.

So the optimization mask is the smaller defence. It removes 16 of those results, and adds one different order
of unsorted rows. Most faults are in code that no bit disables.

## The allow-list

`storage/execution/sqlite_optimizations.h` enables 11 of the 25 bits. The others:

| optimization | upstream fixes | why we can do without it |
|---|---|---|
| omitting an unused join | 934e796e43, 2fbb3fb532, 78b404d976 | It saves one look-up per row. |
| constant propagation | 2d1c71abeb, a42168035f | `x = 0 AND x::text = '-0'` lost its row. `planner/implied_equalities.cc` replaces its one use, a join key's constant for a grouped subquery. |
| reading expressions from an index | e326d6eff0, 3d3ce25651 | Searches still use the index. |
| DISTINCT by index | 0afe1dadf8, 46686ac681, aba9f8ef69 | We generate GROUP BY. |
| seek-scan, skip-scan, STAT4 | e1afa2bd24, ed8e12e97b, 0ccc01d3d9 | They need statistics, and we collect none. |
| omitting a subquery's ORDER BY | 4178849736 | Aggregates rely on that order. |
| balanced merge | bd27afc005 | It only helps long, sorted UNIONs. |
| Bloom filters | | They drop rows under our collations; 0.3 had them off too. |

A statement that version 0.3 logged may have a wrong result in its digest, so it replays with the old mask.

## Defences in the generator

Each has a case in `tests/differential/regressions.sql` that fails on version 0.3.

| fault | upstream fixes | defence |
|---|---|---|
| `IN (SELECT ...)` probes a descending index, or one with another column order | d7d77eb56d, 62a3734e78, 3468c5b73e, 9b4db00944 | `WHERE 1` in the subquery, unless it has one column and NULL cannot matter. |
| `(a, b) IN (SELECT ...)` drives an index search | 4fe1ac8fe1, a3efe34afa, 0fae7568b2, 221ad559b6, 5feff8c9b7 | A join with the subquery's distinct rows where it filters one table, and otherwise a unary plus. |
| A correlated subquery is copied into the branches of an OR | 49141bf22b | `coalesce(x, (SELECT NULL))` restores the flag that COLLATE and flattening lose. |
| `1 = n OR 2 = n` becomes an IN without the collation | aa1579de80, e087d0f266 | COLLATE on both sides for reference tables and inputs. |
| One column is compared under two collations | 2c351bbf82, 28c1e4669d, 4dd1a202de | A cast that only changes the collation is a unary plus. |
| An index on `(b, b)` is taken for the conflict target `(b, c)` | c30e731ac3 | The conflict clause compares the target's keys and raises `23505`. |
| MATERIALIZED is flattened | 5e82c06cf8 | `LIMIT -1 OFFSET 0`. |

Rejected: dropping repeated columns from the physical index. It is simpler, but leaves the indexes that 0.3 built.

Wrong guesses:

- We left the generator's own `DELETE ... WHERE (k, id) IN (...)` alone, expecting SQLite to prefer the primary
  key. It prefers an index on `(id, id)`, and then deletes too few rows. The wider test found that in its third seed.
- We added a defence for `GROUP BY random()` (89b04f3786). Its test passed on version 0.3, whose binder already
  has one, so it was removed.

Cost: median milliseconds in three alternating runs, on 400,000 rows in 4 shards. The machine was overloaded,
and the new binary has other changes too, so this only excludes large regressions.

| statement | 0.3 | now |
|---|---|---|
| `(k, id) IN` 4,000 rows | 2.2, 3.3, 2.1 | 3.7, 2.6, 3.2 |
| one key joined with a grouped subquery | 0.17, 0.19, 0.15 | 0.09, 0.11, 0.13 |
| a sum over an unused left join | 29, 28, 24 | 24, 23, 23 |
| an upsert of 20,000 rows ([order of evaluation](order-of-evaluation.md)) | 59, 61, 48 | 45, 37, 40 |

## Why a million statements missed them

The generator varied expressions, and the faults are in access paths and in the order of a statement's parts.

| always the same | now |
|---|---|
| The key was `(k, id)`, in column order. | Any column order, a third key column, or no primary key. |
| Five index shapes, none with a repeated column | Random columns, expressions, directions, repetitions and predicates |
| Random conditions, which almost never match an index | `index_queries.py` derives conditions, joins and sort keys from the indexes. |
| IN had one column, which was usually an expression. | Rows of an index's keys in any order |
| Equal values had equal text, and numeric text was canonical. | `1.0` against `1.00`, `-0`, and the text `09` |
| No foreign keys, no upsert of a key, one write per statement | `constraint_workload.py` |
| No set-returning call in a select list, no MATERIALIZED | Both |

On version 0.3, seeds 200 to 425 (80,168 statements) now give 306 differences in 109 seeds. 274 of them are
`DISTINCT ON` with a set-returning call.

After the fixes, two runs of a million new statements each, on 82cebd0 and 089ab69, had no difference.

Still not generated: expressions that fail on some rows, because the outcome usually depends on the plan, and
stored values that are equal with different text. Only `regressions.sql` covers conditions on those.

## Constants after the 32nd argument

`greatest` of 5,000 columns failed with `XX000`, which first looked like a size limit. But 4,200 arguments worked and
4,000 did not. SQLite loads constant arguments once per statement, and gives a call its own registers only if one of its
first 32 arguments is constant. Otherwise two calls share registers, so `concat(32 columns, 'x')` beside
`concat(32 columns, 'y')` gave `y` twice. Longer calls now pack their arguments in groups of 31 and a constant descriptor.

## An empty and a blank `bpchar`

`' ' UNION '' UNION ' '` under the collation `RTRIM` fails with `SQLITE_CORRUPT` in SQLite's own shell, so a valid query
marked a healthy placement faulty. The likely cause is that the 3-byte cell of `''` is padded to the 4 bytes of `' '`, and
so overwrites it in place. Members of `IN` are now trimmed, and a set operation on one such column gets a second one. Two
million differential statements had not met it.
