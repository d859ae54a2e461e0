# A simulator seed was not reproducible

**Found by** the test `simulator_determinism`, while a model tested another fix.

**How it showed.** Two runs of one seed differed in 6 of 12 attempts. No promise was violated.

**Cause.** `CacheBudget` gave its connections a new limit in the order of a hash set of their addresses. That may load a schema and free pages, so the shared page cache differed, and later a write missed a page in only one run.

**Wrong guess.** The logs diverged among injected allocation failures, which suggested `malloc_usable_size`. A debugger's trace of the prepared statements showed the `PRAGMA cache_size` calls in two orders.

**Fix.** The connections are visited in the order of their addition. The same seed of the same code then repeated in 8 of 8 attempts.

**Test.** `simulator_determinism`, which finds it only with some seeds.
