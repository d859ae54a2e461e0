# A session's sequence state differs after an error or an `ALTER SEQUENCE` (open)

Found by a model that tested the [fixes of sequence gaps](sequence-gaps-differ.md) against PostgreSQL. No value repeats. The causes are from its reading of the code.

| trigger | Kintsugi | PostgreSQL | cause |
|---|---|---|---|
| `currval` after a multi-row `nextval` has failed at `MAXVALUE` | `55000`, or the value before that statement | The last value drawn | `SessionState::DrawSequenceValues` records nothing for a batch that fails. |
| `nextval` of a `CACHE 10` sequence, after one value and an `ALTER SEQUENCE` that changes no option | 2 | 11 | `SequenceCache::DrawValues` discards a block only if an option has changed. |

A third case was seen but not reduced: after a multi-row draw across the wrap of a cached `CYCLE` sequence, another session got 3 instead of 6.

No fix was tried, for lack of time. `tests/cluster/test_known_evaluation_differences.py` has an expected failure for each row.
