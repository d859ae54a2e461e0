# D14: `INTERVAL $1 DAY` was zero, and `PASSWORD $1` erased the password

Found by a model that tested the project's assumptions about its libraries independently.

**Symptom.** `DELETE ... WHERE at < now() - INTERVAL $1 DAY` removed every row. `ALTER ROLE ... PASSWORD $1` succeeded and left no
password. A comment after `NOT`, `NULLS` or `WITH` was a syntax error. PostgreSQL refuses the first two and accepts the third.

**Cause.** libpg_query patches the grammar, so that it can parse the normalized texts of `pg_stat_statements`, and makes comments tokens.

**Fix.** `ParseQuery` undoes both patches. It walks the tree of a query that has a `$`, and gives `42601` for a parameter in each
production that the first patch adds: typed constants, `EXTRACT`'s field, passwords and `SET` values. The list is from the patch's text.
Comments become spaces of the same length before parsing, so locations stay valid. A comment between two string
constants stays, because a block comment there is an error and white space would join them.

**Cost.** One more walk of the tree for each parse with parameters; not measured. Cached plans do not parse.

**Test.** `tests/cluster/test_parser_patches.py` compares SQLSTATEs, error positions and values with PostgreSQL's.
