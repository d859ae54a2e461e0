# `USING x::domain` skipped the domain's constraints

**Found by** a tester (a model). `ALTER COLUMN x TYPE int USING x::positive` accepted -1.

**Cause.** A cast to the column's new type is removed from `USING`, and the comparison of types ignores domains.

**Fix.** A cast to another domain stays.

**Test.** `sql_corpus/objects/rules_of_functions_and_types.sql`.
