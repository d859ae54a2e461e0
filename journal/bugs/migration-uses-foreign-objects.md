# A migration's statement used another session's new table or sequence

A tester, a model, let another session commit new objects while a statement ran on its transaction's own new ones. A `DELETE` removed the other table's row, an `INSERT` stored its row there or aborted the coordinator,
`setval` reset the other sequence, and a `SELECT` returned rows without a privilege. The release e8f966f has the last two.

A transaction draws ids without reserving them, and gets others if a commit takes them first. Staging a table on shards reserves them, but reference tables, sequences and functions need no staging.
A running plan then kept an id that had become the other session's.

The ids are now reserved before a plan runs that uses a new table or sequence, or calls any user function. That costs one metadata commit for each such statement that follows a new object.
Reserving them before every plan would also charge `CREATE TABLE` with `create_distributed_table`, which is most of a schema's load.

An OID that the client had only read could still change. The ids are now also reserved before a plan that reads a system relation, or has a value of `regclass` or a similar type.
A transaction that creates a table and reads its OID took 5.4 to 6.0 ms instead of 3.0 to 3.2 ms (medians of three alternating runs, three coordinators).

Test: `test_new_object_ids.py`.
