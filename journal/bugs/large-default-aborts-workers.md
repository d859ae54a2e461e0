# A new column with a default of 20 MB aborted both workers, also after a restart

**Found by** a model that tested the limits, with `RLIMIT_DATA` at 1.5 GiB and eight shards.

**Cause.** The estimate of the shards' schemas rendered `CREATE TABLE`, which lacks the value that `ADD COLUMN` gives the existing rows. Each shard holds that literal several times during the migration, outside any limit.

**Fix.** The estimate counts it like other text of a definition, so the statement gets `54000`.

**Test.** `test_a_definition_counts_once_for_each_shard`.
