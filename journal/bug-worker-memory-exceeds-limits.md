# C14: Short writes, paused scans and unsplit writes exceed every memory limit

Found by a model that tested storage independently, and in the project's own list of limits.

| case | cause | fix | cost |
|---|---|---|---|
| 90,000 one-row updates in a transaction took 826 MiB. | On the event loop, changed pages and their old versions cannot spill. | Beyond 8 MiB of changes, a transaction's writes run in the background. | A thread hand-off for each later write. |
| 100 paused scans took 1 GiB. | Each had its own cache of 8 MiB. | They share a budget of an eighth of `cache_size_bytes`. | Smaller caches for many concurrent scans. |

Open, not attempted: `COPY` into a self-referencing table and a large upsert are sent in one piece, which no limit counts.

Tests: `test_worker_resources.py`.

**Review.** A model that did not write the change accepted a change of the statement in `test_the_short_writes_of_a_transaction_spill`. With the first
one, 0.4.0 passed too. With the present one, its worker grows by 101 MB, and the fixed one by 7 MB.

**Expected to fail.** `test_copy_into_a_self_referencing_table_stays_within_the_memory_limits` in
`tests/cluster/test_open_fault_issues.py`.
