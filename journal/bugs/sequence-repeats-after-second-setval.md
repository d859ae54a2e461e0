# A second `setval` hid a migration's repeated sequence values

**Found by** a model that tested recorded histories independently, after [the first fix](sequence-repeats-after-setval.md).

**Symptom.** A migration altered a sequence, set it to `max(id)`, inserted rows and set it again. Another session inserted a row meanwhile. `COMMIT`
succeeded, and two rows had one id.

**Cause.** The commit compared the published counter only with the last `setval`.

**Fix.** It compares the lowest value at which the transaction ever let the counter continue, or the highest for a descending sequence.

| other place | change |
|---|---|
| `RESTART` discarded the copied counter, so a `setval` before or after it was not checked. | It keeps that, and drains the sequence as other options do. |
| The transaction drew after its `RESTART`, or restarted after an earlier `ALTER SEQUENCE`, which in PostgreSQL keeps `max(id)` from moving. | Both count as a `setval`. |
| An option that kept its value, such as `AS bigint` in a repeated migration, started no private counter. | It does, so a rollback also undoes the `setval`, as in PostgreSQL. |
| A `setval` to the last drawn value counted as a repeat, so a transaction that drew it itself could never commit. | It commits. |

A `RESTART` alone is not checked: the result is that of the other session drawing just before it. Nor are the draws after
`TRUNCATE ... RESTART IDENTITY`, which removes the other session's rows.

A model that tested this fix found two gaps.

| gap | fix |
|---|---|
| `OWNED BY` and `RENAME` start no counter, so a `setval` after them was not checked. A private counter would let a rollback undo it, unlike in PostgreSQL. | That `setval` takes effect at once, with the same condition. |
| A regression: after `ALTER SEQUENCE ... NO CYCLE`, the transaction's own `nextval` moved the published counter, and a later rewind always got `40001`. | Such a draw reserves no block, and advances the copied counter if it continues it without a gap. |

**Cost.** `ALTER SEQUENCE ... RESTART` in a transaction now also waits up to 3 s for transactions that have drawn values.

**Tests.** `test_a_second_setval_does_not_hide_repeated_values` and the tests after it in `tests/cluster/test_sequence_changes.py`.
