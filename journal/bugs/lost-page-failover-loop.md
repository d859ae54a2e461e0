# Placements with the same lost page replaced each other without end

**Found by** the simulator, in 2 of 550 seeds: `no progress`.

**How it showed.** After a copy had [marked a page as lost](../page-reuse.md#lost-pages), each write or `verify_placements()` that met the marker was a fault. The peer took over, the shard was copied, and the next attempt did the same.
When both were faulty at once, the survivor's repairs waited for a former placement to restore the page, although those had only the marker too. No row was lost beyond that page: the replaced file stays as `.original`.

**Cause.** A marker is made only when no placement has the page, so a failover cannot help. Only reads knew that.

**Fix.** A client's write, a verification, a migration and an index build fail with `XX001` and no fault. The write also reverts the connection, since a row hook's failed read may have left it half done.
A replay that meets a marker is still a fault, because that placement's layout differs from its leader's. Only pages that are not marked yet wait for a former placement.

**The checker.** The simulator's operator had no step for a shard with markers. It now requires that flipped bits explain them, that the shard has all its placements, and that its repairs end.
A worker that received a marker used to be exempt from the check of faults; now only that shard is.

A third seed had `placement fault without damage`. An installation on a failing disk could not complete the old file's checkpoint, deleted that file, and failed before its rename. The placement was inactive,
and after a restart it correctly asked for a copy. The checker now allows that for this one placement.

**Three more finds,** by a tester, a model:

- `SET STORAGE EXTERNAL` was acknowledged, and its copy of the rows then stopped the shard. It now reads every row first, as a change of type does.
- `DROP`, `TRUNCATE` or `REINDEX` stopped the shard if the damaged page was among the table's first 32, which they read. Such a table is now detached unread, as a large one is.
- A GIN index's postings are a table, so a lost page of them [was not rebuilt](gin-page-is-not-rebuilt.md).

**It came back in seed 3098,** and a reviewer, a model, found why. The fix had missed a write that reads the marker itself, such as an `UPDATE` of the lost row; only those that first read without locks were tested.
SQLite rolls such a write back, and the connection keeps its error. The `BEGIN` that follows returned that error again, and replaced the statement's outcome with a storage fault. Each attempt thus cost a failover, a repair and the
shard's open transactions. The outcome is now set after those control statements, at no cost. `test_a_write_of_a_lost_row_fails_without_a_failover` shows it.

**Tests.** `test_page_recovery.py`.
