# D15: a constant on one side of a FULL JOIN filtered later joins

**Found.** By a model that tested the answers of single statements independently. A later `LEFT JOIN` or subquery lost
its matches, and a `DELETE` removed rows that it should have kept.

**Cause.** The generator copies `column = constant` across a join's equality, and remembers for the whole statement that
the other column has that value. A full join also returns the other side's unmatched rows, for which that is false.

**Fix.** What is learned in either half of a full join is forgotten after that half.

**Other places.** The half that finds the unmatched rows also used the first half's constants, in its subqueries. After
a left join such a column is the constant or NULL, so an equality with it still implies the constant. Unions and `WITH`
queries rename their columns.

**Cost.** A constant inside a full join no longer narrows the temporary index of a later join. Not measured.

**Test.** The script "a constant on one side of a full join filters no other table" of
`tests/cluster/sql_corpus/evaluation_rules.sql`, which `test_evaluation_rules.py` runs.
