# A key that one statement changes twice cascades only once

**Found by** a model that tested clients independently.

**How it showed.** Renaming two depots changed a route's composite key twice. The parcel got only the first change, and
was committed as an orphan. Plain tables gave a false `23503`.

**Cause.** One `UPDATE` applied both changes of the reference row, so only the first matched. On plain tables, an action
was queued only if a child had the old key when the trigger fired.

**Fix.** The changes of one reference row's key are merged. A trigger always queues an update's action if a child can
get the old key later: for a self-reference, or if another cascade writes the key's columns.

Plain and distributed tables of an earlier version keep their triggers, and so the false `23503`, until a schema change
replaces those.

**Cost.** Such updates queue an action for each changed key, even without children.

**Test.** `key_changes_twice` and `test_a_cascade_reaches_a_row_that_the_update_changes_later` in
`tests/cluster/test_reference_cascades.py`.
