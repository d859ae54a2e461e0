# H25: a hung directory blocked a backup to another

**Found by:** the project's own documents, confirmed by a model.

**How it showed.** After `start_backup` to a healthy directory, `wait_for_backup` blamed it for not answering until the first
one's hang ended.

**Cause.** Abandoned jobs kept all of the few archive threads.

**Fix.** The archive lane may start up to 64 threads. Its callers bound the live jobs, so only hung ones reach the higher counts.

**Attempts and wrong guesses.** The first idea was to let the pool discount cancelled jobs, but it knows nothing of cancellation.

**Cost.** None measured.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_hung_directory_does_not_block_a_backup_to_another`.

**A second cause.** The finder's script still failed, because `wait_for_backup` took a worker's last report, about the old directory, for the
new backup's error. Our first test had retried past that. Only errors of the current backup count now.

**Review.** A model that did not write the change found the test stricter now that it calls `wait_for_backup` once; `test_backup.py` still
requires the status error that it no longer waits for.
