# C32: a statement over a disk limit faults both placements

**Found by** two models that tested the limits and the assumptions about SQLite.

**How it showed.** An ordered aggregate over `max_statement_temporary_bytes` marked the leader faulty, its retry the other placement, and other
clients' transactions got `40001`. So did an `UPDATE` of 100 rows of 20 MB on a small disk, after it had used up `min_free_disk_bytes`.

**Cause.** The VFS recorded every failure as a fault, and `TranslateError` recognized a limit by the address of its first error. Discarding
the aggregate wrote again, and gave a second one. The disk was checked only every 1,000 SQLite instructions, which is dozens of rows.

**Fix.** The VFS decides where the failure arises. A failure of a sort or temporary table, or a full disk, goes to the limits of the client's
statement, and only the rest is a fault. A connection that was refused a write of the shard's pages is closed, since SQLite may not have
restored them. The disk is also checked after each MiB of written pages or changed rows.

**Cost.** None measured. A full disk during a replay is still a fault, because that write cannot be refused.

**Test.** `tests/cluster/test_refused_writes.py`.
