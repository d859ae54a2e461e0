# The cascades of one reference write run in another order than in PostgreSQL

**Found by** a model that tested clients independently.

**How it showed.** A tenant could not be deleted (`23503`) if its two cascading children also referenced each other.
With `SET NULL` on one key and `CASCADE` on the other, rows that PostgreSQL keeps were deleted.

**Cause.** Each foreign key's action was its own statement on a shard, which finished its nested checks and actions
before the next began. The actions were ordered by table id, and deferred checks ran among them.

**Fix.** One write for each reference statement and shard queues all the actions, as a local parent's trigger does, so
they precede what they cause. The workspace numbers the removals in the order of its own queue. Deferred checks come
after the transaction's last action. The new test showed the same mistake on plain tables: outside a transaction block,
a deferred check ran in queue order. It now runs after the statement's actions.

In a transaction that wrote only reference tables, a deferred key between two shard tables was still checked within the statement whose cascade violated it, which gave a false `23503`.
Each cascade now runs under its statement's `SET CONSTRAINTS` modes, and a shard's deferred checks follow its last cascade, or precede one for which the key is immediate. `COMMIT` reports a violation.

**What remains.** Actions are ordered by foreign key, and in PostgreSQL by parent row, which can differ if one row's
cascade removes the reference to another. A child row with two keys to two deleted parents was tried under all 16 pairs of actions. Only `CASCADE` beside `NO ACTION` or `RESTRICT` differed, and there
PostgreSQL's own outcome reverses if the row's two references are swapped, so it depends on the order in which it meets the parents.

**Cost.** Not measured. Each action still handles all its keys in one scan.

**Test.** `tests/cluster/test_reference_cascades.py`, which runs each case as a reference write, in a mixed transaction,
and on plain tables.
