# W24: a literal template gave the next statement a wrong order

**Found.** By a model that tested the answers of single statements independently. After `SELECT floor(random() * 1000)
... ORDER BY floor(random() * 999)`, the same with 1000 in both places was unsorted.

**Cause.** A template recorded that literals were equal, but not that they differed.

**Fix.** If two volatile or set-returning expressions differ only in constants, the template is tied to those literals.
Other expressions have the same value whether or not they share an evaluation. The rule is in the one comparison that
`ORDER BY`, `GROUP BY`, `DISTINCT ON`, aggregates and windows use.

**Cost.** Such a statement is compiled anew for other literals.

**Test.** The script "a statement does not get the plan of one whose volatile expressions differed" of
`tests/cluster/sql_corpus/evaluation_rules.sql`, which `test_evaluation_rules.py` runs.
