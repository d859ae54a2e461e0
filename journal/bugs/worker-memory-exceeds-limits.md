# C14: Short writes, paused scans and unsplit writes exceed every memory limit

Found by a model that tested storage independently, and in the project's own list of limits.

| case | cause | fix | cost |
|---|---|---|---|
| 90,000 one-row updates in a transaction took 826 MiB. | On the event loop, changed pages and their old versions cannot spill. | Beyond 8 MiB of changes, a transaction's writes run in the background. | A thread hand-off for each later write. |
| 100 paused scans took 1 GiB. | Each had its own cache of 8 MiB. | They share a budget of an eighth of `cache_size_bytes`. | Smaller caches for many concurrent scans. |

`COPY` into a self-referencing table and a large upsert must reach a shard in one piece, which no limit counted. The coordinator now charges twice that piece
before it reads it from its spool, and so does the leader before it starts the write. Past a limit the statement gets `53200`. Splitting was rejected: a later row
may satisfy a foreign key, and `DO UPDATE` must see repeated keys. A follower's replay has no limit, and needs what its leader did. `COPY` was
[split later](large-upsert-must-fit-in-memory.md).

Tests: `test_worker_resources.py`, and `test_a_write_that_cannot_be_split_is_charged` in `test_charged_memory.py`.

**Review.** A model that did not write the change accepted a change of the statement in `test_the_short_writes_of_a_transaction_spill`. With the first
one, 0.4.0 passed too. With the present one, its worker grows by 101 MB, and the fixed one by 7 MB.
