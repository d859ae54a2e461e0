# \w within brackets matched no letter if case was ignored

**Found.** By the model that fixed [W36](small-value-differences.md), from the cause of its `[\w-a]` case.
`'a' ~* '[\w]'` was false, so a common `CHECK` on an email address refused valid rows.

**Cause.** The translator took any bracket member whose translation begins with a character for one character, and the
members of `\w` begin with one. Under `~*` it replaced the class by the case variants of the preceding literal. Before a
hyphen it accepted a range that PostgreSQL refuses.

**Fix.** The compiler passes each pattern through a function that writes `\w` within brackets as `[:word:]`, which the
translator handles. It is folded for constants, so other patterns keep their text and match existing indexes. The
translator itself is unchanged, because an index that 0.4 stored must keep computing the same keys. A `CHECK` constraint
or an index that 0.4 created with such a pattern therefore keeps the old results until it is created again.

**Cost.** One pass over a pattern that is not a constant, for each row. Not measured.

**Test.** `tests/cluster/test_value_differences.py`.
