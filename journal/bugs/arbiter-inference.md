# W56: an upsert ignored a second partial index, and refused a parameter in its target

**Found.** By a model that compared statements with PostgreSQL. The first gave `23505`, and the second `42P02`.

**Cause.** The target was compiled like an index definition, without parameters, and only the index with the same text was an arbiter.

**Fix.** Each index whose predicate follows from the target's is an arbiter. The proof knows `AND`, `OR`, `IN`, comparisons with constants and `IS NOT NULL`. SQLite gets the arbiter whose predicate
follows from those of all others, since it has all their conflicts. If there is none, the statement gets `0A000`. A parameter matches a constant of the index,
and the statement checks its value when it runs, with PostgreSQL's `42P10`.

**Cost.** A target with a predicate takes longer to compile. Not measured.

**Tests.** "every index whose predicate is implied is an arbiter" and "a conflict target has parameters" in `tests/cluster/sql_corpus/rare_forms.sql`.
