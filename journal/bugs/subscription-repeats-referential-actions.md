# A subscription lost or kept rows through its own referential actions

**Found by** a tester (a model), partly with a random comparison against PostgreSQL. Each case needed no fault, and left `phase = streaming` with no error.

| the source | the subscriber |
|---|---|
| `WITH d AS (DELETE FROM customers ...) UPDATE orders SET customer_id = ...` | It cascaded the delete before the update arrived, and lost the orders' lines. |
| Under a deferred key: delete an order, insert its line, insert the order | A halved batch ran the delete after the line's insert, and lost the line. |
| Delete a child, and then rename the unique value that it referenced | The merged update cascaded first, so the delete missed the child's key. |
| An update that moves a row to another partition | It arrives as a delete and an insert, and the delete cascaded. |

**Cause.** The source runs an action at the end of its statement, and sends the effects as changes. The subscriber ran the action again, at another point in the sequence.
The stream has no statement boundaries, so no order of writes is right in all cases.

**Fix.** For the worker, each foreign key of a subscribed table acts as `NO ACTION DEFERRABLE INITIALLY DEFERRED`. A shard's triggers queue their checks and actions as SQL text.
The worker's writes carry, for each such text, the deferred check that replaces it (`rpc::CheckSubstitution`), and the existing code for deferred keys does the rest.
The log has the rows that a statement and its actions changed, so replay and the formats are as before. A key of an unsubscribed table still runs its actions.

This also ends the stops at [rows that precede their parents](subscription-row-order.md) and at [shifted keys](subscription-stops-at-valid-changes.md), and lets a referenced row change
its distribution value. It replaces the applier's series, its retained changes, and its guess whether a cascade had changed a key.

| rejected on paper | why |
|---|---|
| More rules for the order of a batch | They cannot find the end of a statement. |
| No foreign keys at all, as in PostgreSQL | Plans and repairs assume that they hold. |
| Both forms in each trigger | Every shard would pay for longer triggers, and an upgrade would have to replace them all. |

**Cost.** Each write of the worker carries the text of its table's foreign keys. If the source sends no change for a subscribed child, because it lacks the action or a filter
hides the row, the subscription now stops with `23503`, where the subscriber's action ran before.

**Tests.** `test_subscription_changes.py`: `test_a_transaction_leaves_the_rows_of_the_source` for each kind of table, and `test_an_orphan_stops_the_subscription` for the enforcement.
