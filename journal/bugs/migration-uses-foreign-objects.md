# A migration's statement used another session's new table or sequence (one form is open)

A tester, a model, let another session commit new objects while a statement ran on its transaction's own new ones. A `DELETE` removed the other table's row, an `INSERT` stored its row there or aborted the coordinator,
`setval` reset the other sequence, and a `SELECT` returned rows without a privilege. The release e8f966f has the last two.

A transaction draws ids without reserving them, and gets others if a commit takes them first. Staging a table on shards reserves them, but reference tables, sequences and functions need no staging.
A running plan then kept an id that had become the other session's.

The ids are now reserved before a plan runs that uses a new table or sequence, or calls any user function. That costs one metadata commit for each such statement that follows a new object.
Reserving them before every plan would also charge `CREATE TABLE` with `create_distributed_table`, which is most of a schema's load.

Open: an OID that the client has only read, from a `regclass` or a catalog, can still change before the commit.

Test: `test_new_object_ids.py`.
