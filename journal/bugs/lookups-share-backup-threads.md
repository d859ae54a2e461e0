# Name lookups and backups could stall each other

**Found by** a model that read the code. Both used one lane of 64 threads, and both can hang. It takes 64 hung jobs, such as lookups of that many peers, so it was shown only in a unit test.

**Fix.** Lookups have their own lane. It costs one idle thread.

**Test.** `HungArchiveJobsDoNotDelayLookups` in `tests/unit/io/event_loop_test.cc`.

## A frozen backup volume delays a restart

The same model saw a worker's restart wait 57 s, until `fsfreeze --unfreeze` of the backup's volume. The worker had logged `node stopped` 21 ms after the signal.
A write to a frozen file system sleeps uninterruptibly, so the kernel cannot end that thread, and the process keeps its ports and its directory lock. Only a separate process for the backup's I/O
would avoid that, and it was not tried. The worker has handed over its shards by then. The limit is in `docs/backup.md`.
