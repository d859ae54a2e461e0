# After a declared loss of metadata, a new enum label took over the rows of a lost one

**Found by** a model that tested the runbooks. `ADD VALUE 'paid'` was lost, and its rows read `???`. After `ADD VALUE 'cancelled'` they read `cancelled`.

**Cause.** A value's stored key depended only on its neighbours.

**Fix.** The key of a value that `ALTER TYPE` adds ends in a hash of its label, with about 405,000 possible values. The same label at the same position gets its rows back, and another does not.
A suffix from the generation or the value's id would have left no way to recover the rows. Existing keys stay, and keys were already arbitrary text, so no format changes.

**Cost.** Four more bytes for each stored value with an added label.

**Test.** `test_only_the_same_label_gets_the_rows_of_a_lost_enum_value`.
