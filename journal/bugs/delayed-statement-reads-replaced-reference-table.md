# A delayed statement sees a replaced reference table as empty

**Found by** a model that tested recorded histories independently.

**How it showed.** `DELETE FROM parcels WHERE k = 1 AND NOT EXISTS (SELECT FROM depots ...)` was in flight when its coordinator fell silent for 4 s.
`ALTER COLUMN TYPE` gave `depots` a new id. The statement then deleted a row whose depot existed. A `SELECT` returned that row.

**Cause.** The statement had lost its table locks with its session. A request to one shard uses the worker's latest reference rows, in which an
unknown id is an empty table, and a reference table belongs to no group whose schema version would refuse it.

**Fix.** A commit that alters, truncates or drops a reference table marks its `ReferenceChange`. A worker remembers the last such version, and
answers `STALE_REFERENCES` to an older sender's statement that names a reference table, or writes and so may run a foreign key trigger. The
coordinator checks the plan again, as after `STALE_SCHEMA`. A retry whose earlier attempt may have been applied keeps its reference version, and
a stored result takes precedence. A worker that receives all rows at once counts that version as marked.

Refusing only dropped ids would not be enough: after a swap of names the old id exists, and later writes change its rows.

**Cost.** Each such schema change makes a reference version. A coordinator that has not applied it yet resends its writes once it has.
The mark is a new field of a stored message, which older entries lack. Not timed.

**Test.** `test_no_delayed_statement_reads_a_replaced_reference_table` in `tests/cluster/test_outstanding_writes.py`, for a conversion and a swap.
