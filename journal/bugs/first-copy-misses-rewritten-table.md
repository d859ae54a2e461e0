# The first copy got no row of a table that the source rewrote

**Found by** a tester (a model). The source ran `ALTER TABLE ... TYPE` while the copy was busy with another table. The table got 0 of 1,000 rows, with no error.

**Cause.** The copy took one snapshot and no lock. In PostgreSQL, an older snapshot sees no row of a rewritten or truncated table.

**Fix.** After its snapshot, the copy lists the tables and locks them all. It begins again if a table's name or one of its files differs between the snapshot and the latest catalog.
That comparison alone would suffice, but a table that is truncated regularly would then restart the copy for ever.

**Cost.** `ALTER TABLE` and `TRUNCATE` at the source wait for the whole copy, as they did for the tables that it had reached.

The tester's reading found two more mistakes:

- The `TRUNCATE` before a repeated copy was not fenced, so a paused primary could empty tables that its successor had filled. It now commits with the worker's progress row.
- `DROP SUBSCRIPTION` ended the slot's stream before it dropped the slot, so on a restored copy it destroyed the original's subscription. It now waits 10 s for its own stream to end,
  and otherwise fails with `55006`. As in PostgreSQL, it cannot tell whose an idle slot is.

**Tests.** The last four of `test_subscription_changes.py`.
