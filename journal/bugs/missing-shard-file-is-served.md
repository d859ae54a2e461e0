# D26: A missing or old shard file is served as the truth

Found by a model that tested storage independently. A last placement restarted without its file, or with an older one, and answered from it;
repair then overwrote the good copy. A running leader that reopened a closed shard did the same.

Cause: once a shard's records were trimmed, nothing said which LSN its file must have, and a missing file means "never written".
`ShardStore::StartOpen` did not compare the file's LSN with the one in memory.

Fix: before the log releases a shard's last record, it appends a truncate record at that LSN, in the same batch. So the existing comparison of
the file with the log always applies. Reopening compares the LSNs. A file of 0.3 or 0.4 that has no record in the log is trusted once.

Cost: 32 bytes for each idle placement and released segment.

Tests: `StatementLogTest.LastLsnOutlivesTrimmedRecordsAndRestarts`, and `test_shard_files.py`.
