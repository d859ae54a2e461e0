# W14: reads of reference tables went backwards

**Found by** the simulator, in 18 of 3,000 seeds. Both checkers then exempted reference tables, and the manual listed it as a
limit. A model that tested the known limits independently showed it on processes.

**Symptom.** One client incremented a reference row, and another read it through each coordinator in turn. The value fell for
0.6 to 0.8% of the writes, with no fault.

**Cause.** Each node shows a reference write once it has applied the Raft entry. Only the writer waited for all coordinators.

**Fix.** A statement that may have seen such a write now waits as the writer does, before it ends (`ReferenceVisibility`).
Workers report their reference version with each batch of responses, because a join uses the worker's latest rows. A
statement also waits for the reference rows that a worker has already shown to its loop, so a session that has read a
child row finds its parent.

The alternative was to make readers ask the primary while a writer holds the table's lock. That waits for no silent
coordinator, but costs a Raft round for each read during a long migration.

A model that tested the fix showed that errors, such as a duplicate key, revealed writes early. They now wait too.
Two more ways were closed later. A write to a table with a foreign key to a reference table, and its deferred check, wait for that
table's last write before they answer (`key_check_visibility.h`); outside a block this follows the commit, so no row lock is held meanwhile.
And a streamed result keeps its rows, 1 MiB at a time, until what they may show is confirmed. The foreign keys of the tables
that `ON UPDATE CASCADE` may write count too.

**Cost.** Reads of a table, and writes that reference it, wait for about one more round trip among the coordinators just after it was written, and for up
to `session_lease_ms` while one is silent.

**Tests.** `test_no_read_shows_a_write_that_a_serving_coordinator_lacks` in `tests/cluster/test_reference_visibility.py` fails
with 0.4.0. Both checkers require linearizability of reference tables again, and the simulator catches the removal of
`reference_reads_confirmed`.

**Review.** A model that did not write the change found the checkers' changed tests stricter than before. `hide_reference_write` now inserts by
`VALUES`, and still catches the removal of both of its rules.

`test_no_check_or_stream_shows_a_key_that_a_serving_coordinator_lacks`, in the same file, has the later cases.

With that wait, `hide_reference_write` caught neither of its two rules, since its client read only after the answer to its insert. A second
client now reads while the insert waits.
