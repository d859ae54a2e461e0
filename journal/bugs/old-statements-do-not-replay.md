# A statement that version 0.3 logged could not be replayed

**Found.** By a model that tested upgrades independently.

**How it showed.** 0.3 logged `UPDATE imports SET day = raw_date::date` over the text `Monday, 05-Jan-2026`, and was stopped cleanly. 0.5 failed to recover the
placement with `22007`, so all plain tables were unavailable for good. Three forms of `to_char`, two of `to_date` and a JSON path did the same.

**Cause.** 0.3 logs any write as written. The fixes of [W36](small-value-differences.md) changed those functions in place.

**Fix.** `EvaluationContext::replays_version_0_3` is set for such a statement, and each changed function has its old result under it.

**Other places.** We read every change of the functions since 0.3. That found one of 0.4, the refusal of `'10:00 America/New_York'::time`, which now has the flag too.
0.4 logs as written only comparisons and exact arithmetic, which have not changed. But it stores index expressions and conversions, which cannot have a flag, since their values
must never change. Two changes of regular expressions had touched those: long `\x` escapes, and the refusal of `(...){0,1}?` when extracting. The compiler now respells
both, and the old spellings have their old results.

**JSON paths.** At first, an index or a logged conversion of 0.3 or 0.4 whose path has an element like `+-1` evaluated it as no array index, where it had been -1, so its entries no longer
matched its rows. The path functions now have new ids, and the old ids their old results. A new id alone would end the use of every existing index on a path until it is rebuilt. So an
index, and a condition that may match one, keep the old id if the path is a constant without `+-`. The primary rebuilds the others. With the 0.4.0 binary, it rebuilt indexes on
`'{+-1}'` and on a path column, and queries still used three indexes on ordinary paths. A tester, also a model, then showed that a check on an ordinary path was validated again,
which fails if it depends on the time. Checks now keep the old id too.

**Cost.** None.

**Test.** `tests/unit/storage/version_0_3_functions_test.cc`. Once, with the released binaries, 12,900 generated calls that 0.3.0 had logged, and as many of 0.4.0,
replayed to the same rows.
