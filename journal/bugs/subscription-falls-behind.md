# A subscription fell far behind, and each failover discarded its batch

**Found by** the [combined test](../combined-feature-test.md#a-review-of-the-lighter-workload), whose source passed a unique value between rows and omitted a wide column. A model that reviewed it named the limit.

| cause | fix |
|---|---|
| An update that omits a value cannot be an upsert, so each was a statement. | Up to 128 updates of the same columns are one `UPDATE` with `CASE` expressions. |
| Merged updates that exchange unique values give `23505`. The batch was halved again and again, and each attempt repeated those statements. | After `23505`, that table's changed rows are all deleted, and inserted again with their new and omitted values. Only if that fails is the batch halved. |
| A batch took up to 2 MiB of changes, however long they took to apply. | Each stream starts with 4 KiB. The limit doubles while a batch takes under 0.5 s, and halves if one takes over 2 s. |

Rows are not replaced if a table outside the subscription references them, if their table has a `NOT VALID` constraint, or beyond 32 MiB at once. Setting the unique column to NULL first was rejected, since it may be `NOT NULL`.

A throw-away script timed a backlog of 3,000 transactions of two updates, on 2,000 random rows with a global unique index and a referencing table. Three alternating runs on a busy machine, all with equal rows at the end:

| updates | before, s | after, s |
|---|---|---|
| pass a unique value, and omit 3 KB | 10.0, 21.1, 17.5 | 1.0, 0.9, 0.7 |
| pass a unique value | 1.5, 2.6, 2.7 | 0.7, 0.7, 0.6 |
| omit 3 KB | 0.6, 2.0, 1.8 | 0.4, 0.4, 0.4 |
| neither | 0.2, 0.2, 0.3 | 0.4, 0.3, 0.4 |

**Cost.** The last row: a new stream needs nine commits to reach the full size. A failover still repeats the open batch, and all of one large transaction. The combined test's first workload was not run again.

**Tests.** In `tests/cluster/test_subscription_changes.py`, the two tests named `..._share_statements` count statements: 209 and 260 before, and under 100 now. `test_a_backlog_is_committed_in_parts` failed in one of three runs
without the fix, since the old batches depended on the arrival of packets.
