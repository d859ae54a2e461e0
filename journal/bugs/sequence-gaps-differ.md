# Sequences had other gaps than in PostgreSQL

**Found by** models that compared sequences with PostgreSQL independently. No value was repeated.

| how it showed | cause | fix | test in `tests/cluster/test_sequence_changes.py` |
|---|---|---|---|
| With `CACHE 5`, a second session could get 2 instead of 6. | The sessions of one SQL thread shared a block. | Each session has its own, and reserves multiples of the cache size. | `test_each_session_has_its_own_cached_values` |
| `ALTER SEQUENCE` beside a long transaction skipped a value. | After its wait timed out, it drew one, so that the commit's guard would see a concurrent draw. | The guard has a field for that, `has_unfinished_draws`. | `test_a_change_beside_a_long_transaction_skips_no_value` |

**Cost.** Each session's first value of a cached sequence takes a metadata commit.

**Gaps by design.** Blocks under sustained demand, and restarted statements, still leave gaps. Another session's `setval` discards a cached block, which prevents repeated values.
