# D12: a reference write was retried without its locks

**Found by** a model that tested concurrent transactions independently.

**Symptom.** `UPDATE depots SET id = ... WHERE id = (SELECT ... FOR UPDATE)` outside a block overwrote other sessions'
acknowledged updates of `depots`, whenever its cascade had lost a deadlock.

**Cause.** A failed commit resets the schema transaction, which releases its locks. `RunAndCommit` then saw no schema
transaction, and ran the plan again without admission. The second run held no lock, and published whole rows that it had read
earlier. `COPY` had the same loop.

**Fix.** Both loops decide before the commit whether a retry is possible. A statement with a schema transaction now reports
`40001` or `40P01`. The [joint commit](row-lock-released-before-reference-write.md) removes this particular deadlock
too, but it can fail in other ways.

**Test.** `test_a_reference_write_is_not_retried_without_its_locks` in `tests/cluster/test_row_locks.py` forces the deadlock,
and lost an update with 0.4.0. It does not tell the two changes apart.
