# D16: a write sorted each aggregate by its own argument

**Found.** By a model that tested the answers of single statements independently. `INSERT ... SELECT array_agg(product),
array_agg(quantity)` stored pairs that no row had, and a mapped array or a recursive path lost its order.

**Cause.** Version 0.3 replayed every write's text, so the generator added sort keys to the aggregates, windows and
limits of a write (`NeedsTotalOrder`). Each call got keys of its own.

**Fix.** The added keys are gone. Such writes are logged as resolved rows, which need no repeatable plan. The keys had
hidden [mixed fields of a row subquery](row-subquery-mixes-rows.md) in writes, which is fixed in the same change.

**Other places.** The windows and limits of a write had the same keys: see [W30](range-window-in-write.md) and
[W2](with-references-get-different-rows.md).

**Cost.** None.

**Test.** The script "aggregates of a write see their rows in one order" of
`tests/cluster/sql_corpus/evaluation_rules.sql`, which `test_evaluation_rules.py` runs.
`UnorderedLimitInAWriteKeepsTheRowsOfTheSameRead` replaces the unit test that required the added keys.

**Review.** A model that did not write the change accepted that replacement. The old test required the wrong behaviour; the new one
still requires one exact row, and also that replay does not choose it again.
