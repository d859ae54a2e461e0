# W49: a delete between two `create_distributed_table` calls ran no foreign key action

A tester, a model, distributed a parent, replaced one of its rows, and distributed the child. The old children committed under the new parent.

A key from a plain table to a distributed one has no triggers on the parent, which is right only while all its child keys are NULL. Every published catalog has that property, but a transaction's staged one need not.

Such a staged key is now marked, and the parent's triggers then refuse a delete or a change of the key with `0A000`. As triggers, they also stop cascades from other tables, and let other updates and inserts pass.
A check of the plan was simpler, but a plan does not say whether a key's value changes. Running the action would need a cascade between groups, for a state that lasts from one call to the next.

Test: `test_no_key_is_removed_between_the_distribution_of_parent_and_child`.
