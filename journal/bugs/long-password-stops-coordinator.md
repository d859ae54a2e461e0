# C28: a long password, or a slow constant in a schema statement, stops a coordinator

**Found by** a model that tested clients and connectors.

**How it showed.** `ALTER ROLE guest PASSWORD '<1 MB of combining characters>'` blocked an SQL thread for minutes, and the
coordinator lost its lease. `ADD COLUMN z text DEFAULT md5(repeat('ab', 100000000))` blocked it for 1.7 s. Both ignored
`statement_timeout`.

**Cause.** A schema edit runs on the event loop, and so does each replay of it. SASLprep is quadratic in a run of combining
characters, and neither constant folding nor the evaluation of a new column's default had a work budget.

**Fix.** A password above 8,192 bytes gets `54000`. `CompileTableExpression` folds constants only within a budget, and otherwise
stores the expression as written. `ConstantEvaluator` computes a slow default in the background, and keeps it for the replays.

Moving only the default's evaluation changed nothing: the folding had already computed it. Running the whole edit in the background
was rejected, because its replays cannot wait.

**Cost.** A constant of over about 20 ms in a default, check or index is computed whenever that is used. `CREATE TABLE` with 1,500
unique, checked columns still blocks its thread for 1.9 s.

**Test.** `test_a_password_has_a_size_limit` and `test_a_slow_column_default_can_be_cancelled` in `tests/cluster/test_large_inputs.py`.
