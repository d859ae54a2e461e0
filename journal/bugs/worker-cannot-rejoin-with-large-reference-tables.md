# H9: a worker never rejoined with over 256 MiB of reference rows

**Found by:** a model that tested membership independently.

**How it showed.** The primary disconnected a restarted worker forever ("it reads no updates"). After a full stop no worker
joined.

**Cause.** All reference rows went into one message, and the primary closed a link with over 256 MiB of pending output.

**Fix.** `UpdateQueue` sends reference changes in parts of 4 MiB as the connection drains, from bytes that all workers share. Only
the updates behind the current one count as a backlog, and a worker that is still reading or applying may be silent for longer.
That also removes the frame limit of 1 GiB. The Raft image is one protobuf message, so a write that would take the reference
tables past 1 GiB is refused; deletes go on.

**Attempts and wrong guesses.** The first idea was to add the tables' size to the limit. It would have fixed the script, but each
link's output buffer then holds its own copy: 200 GB on the primary for 400 workers and 500 MB. The test's first join gathered the
table on the coordinator, so it said nothing about the workers.

**Cost.** None measured.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_large_reference_tables_reach_a_restarted_worker_and_a_restore`. The
simulator shrinks the part size to 256 bytes.
