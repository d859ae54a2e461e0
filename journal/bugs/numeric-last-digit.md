# W36: the last digit of `power`, `exp` and `ln` of a `numeric`

**Found by** a model that tested the documented limits independently.

**How it showed.** `power(2.2500000000000000, 8.5)` ended in 8, and in PostgreSQL in 7. 31 of the finder's 80 calls differed, all of them exact ties.

**Cause.** We computed with MPFR and rounded correctly. PostgreSQL sums a series in decimal arithmetic with 8 guard digits, so its own rounding errors decide a tie.

**Fix.** `numeric_series.cc` uses the same method on our GMP decimals: the same argument reductions, and each intermediate result rounded at the same scale, including the omission of
a product's lowest terms. The functions got new ids. Their old ids keep MPFR, because indexes and logs of 0.3 and 0.4 name them, and the primary
rebuilds those indexes and validates those checks after the upgrade. That was checked once with the 0.4.0 binary.

**First decision.** We kept the correctly rounded digit and listed it as a difference. But the promise is PostgreSQL's answer, not a better one.

**Not modelled.** PostgreSQL's long division in these functions is approximate in its guard digits, and ours is exact. No generated call showed it.

**Floating-point aggregates have no fix.** Their value depends on the order of the rows, and PostgreSQL's own `sum` changes when an `UPDATE` that changes no value moves
rows. With `ORDER BY` in the call, there is one answer, and we give it on any number of shards. The test shows both.

**Cost.** A series in place of MPFR. Not measured.

**Test.** `tests/cluster/test_numeric_digits.py`. With `KINTSUGI_NUMERIC_CALLS=20000` for each of its four generators, no call differs. Before, 2,052 of 5,279 tied roots and 569 of 6,272 near ties did.
`StoredFunctionIdsKeepTheirResults` is in `tests/unit/storage/version_0_3_functions_test.cc`.
