# W2: the references of one WITH query got different rows

**Found.** By a model that tested the answers of single statements independently. A batch of two jobs with tied
priorities was stored as jobs 3 and 4, and returned as jobs 1 and 2.

**Cause.** Each step that read a `WITH` query evaluated its own copy, and only a write's copy had [added sort
keys](write-sorts-each-aggregate.md). By reading, a write also sees later commits than a step that reads the
snapshot.

**Fix.** An uncorrelated query with several references is a step of its own if its rows depend on an order (`LIMIT`, a
window, an order-dependent aggregate), if it locks rows, or if it reads a table in a statement that writes. The added
keys are gone.

**A correlated `WITH` query** cannot be a step, and SQLite evaluated it for each reference. If it has several references and is volatile or
depends on an order, its query is now joined with one row that holds its rows as one packed value, and the references unpack that
(`binder/packed_common_tables.cc`). A volatile one was refused before. We never saw two evaluations of another one differ, so the test fails
without the fix only by that refusal. The rewrite takes about four more levels of SQLite's parser stack: when the differential test nested it at any depth, 20
of 21,000 queries got `54001`. The test now generates it only below the outermost query.

**Cost.** Such a query's rows pass through the coordinator, even if the whole statement could run on one shard. Not
measured.

**Test.** The script "all references to a WITH query get the same rows" of
`tests/cluster/sql_corpus/evaluation_rules.sql`, which `test_evaluation_rules.py` runs, and "a correlated WITH query is evaluated once for all its references".
