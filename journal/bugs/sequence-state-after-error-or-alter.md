# A session's sequence state differs after an error or an `ALTER SEQUENCE`

Found by a model that tested the [fixes of sequence gaps](sequence-gaps-differ.md) against PostgreSQL. No value repeated. The last two rows were found while fixing the others.

| trigger | 0.5.0 | PostgreSQL | cause |
|---|---|---|---|
| `currval` after a multi-row `nextval` has failed at `MAXVALUE` | `55000`, or the value before that statement | The last value drawn | A batch that failed recorded nothing. |
| `nextval` of a `CACHE 10` sequence, after one value and an `ALTER SEQUENCE` that changes no option | 2 | 11 | A block was discarded only if the options differed. |
| A multi-row draw across the wrap of a cached `CYCLE` sequence | Other gaps | A new block starts at the wrap. | The block's size was computed once, before the wrap. |
| A draw in the transaction that creates or alters a cached sequence | No gap | The session keeps its block after the commit. | Those two paths ignored `CACHE`. |
| `OWNED BY` | The block stays. | Only the altering session loses its block. | As in the second row. |

**Fix.** The three sources of values each had their own loop over a batch. Each now returns one block that ends at the range's end, and `SessionSequences` has the only loop: it applies `CACHE`,
and records `currval` after each block. A sequence has an `options_version`, which each `ALTER SEQUENCE` with an option other than `OWNED BY` raises.

**Rejected.** The version alone cannot validate a block of an uncommitted counter: after a rollback, another session's `ALTER SEQUENCE` reaches the same version, and the block's values would repeat.
Such a block is tied to its counter object until the commit. The first version also did that for a `COMMENT`, which starts no counter, and so lost the block; the test found it.

**Test.** `tests/cluster/test_sequence_sessions.py` compares scripts and random statements of two sessions with PostgreSQL. 17 of its 24 cases fail on 0.5.0.
