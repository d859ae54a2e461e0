# W36: small differences in values, input, formatting and regular expressions

**Found.** By models that tested SQL, large statements and the system's assumptions independently. Each case differed from
PostgreSQL 15.

| case | cause | fix |
|---|---|---|
| `'infinity'::timestamp::time IS NULL` was false | The simplifier took no cast of a literal for NULL. | It excepts this cast. |
| `to_char(0, 'FM9,.9')` had a comma | The zero of `0.` counted as a digit. | It does not. 3,000 random templates then differed only in separators after the point, in those that were read; these are now refused. |
| `to_char(interval '-12 hours', 'HH')` | The width ignored the sign of the hours. | `012`, as in PostgreSQL. |
| `'Sun 2021-03-14'::date` was accepted | Only a time was refused before a date with separators. | A weekday, era or meridiem is too. |
| `to_date` with `YYYY YY` and `TZMth` | The conflict test used the adjusted year, and a suffix was skipped after zone fields. | PostgreSQL's rules. |
| `OFFSET` with `FETCH FIRST 9223372036854775807 ROWS WITH TIES` | Their sum overflowed. | It saturates. |
| `^([a-z0-9]{1,63}\.){1,125}[a-z]{2,63}$` was invalid | RE2 limits the product of nested bounds to 1,000. | The group is written several times with smaller bounds. |
| `\x0000041`, `[a-\xffffff]` | Six digits were read, and RE2 ends at U+10FFFF. | All digits are read, and a range ends at U+10FFFF. |
| `clock_timestamp()` in a `CHECK` or an upsert stood still during a lock wait | It was the time at which the coordinator sent the write. | The leader adds the wait. Such a write is logged as resolved rows, so replay does not read the clock. |
| `[\w-a]` was accepted | [Another bug](word-class-in-brackets.md) | |
| `min` and `max` of `1.0` and `1.00` | [W1](moving-min-max.md) | |
| A descending `RANGE` frame at the smallest `bigint` | [W38](unexamined-sqlite-differences.md) | |

**Captures beside an optional group.** `regexp_match('aabc', '((ab*a{0,2})?(?:aab?.+)?).*')` captured less than PostgreSQL. RE2 decides atom by atom,
and PostgreSQL gives each group, and each run of atoms between groups, its longest text. Without optional groups the two agree, because the
atoms' longest choices then never exclude each other. `CaptureFinder` divides RE2's whole match by PostgreSQL's rule, with one RE2 program for each part.
Stored indexes must keep their results, so the compiler rewrites `(...)?` to `(...)?+`, which was invalid before, and only that form
gets the new rule. The primary then rebuilds the indexes, and validates the checks, whose pattern has such a group. A non-greedy optional group, and
a capture in a group with a fixed count beside an optional group, are refused.

The last digit of `power` has [its own file](numeric-last-digit.md).

**Cost.** Such captures take several matches in place of one, and quadratic time at worst. Not measured.

**Test.** `tests/cluster/test_value_differences.py`, and `test_optional_groups_capture_as_in_postgres` (604 patterns) in
`tests/cluster/test_regular_expressions.py`.
