# A subscription's DELETE removed other rows than the source's, or none

**Found by** a model that tested the connectors. No case needed a fault, and none gave an error.

| how it showed | cause | fix |
|---|---|---|
| With `PRIMARY KEY (tenant, login)` and a generated `login`, the source deleted 1 of a tenant's 1,000 rows, and the target lost all. | pgoutput omits generated columns, so the rest of the identity passed for a key. Changes of different rows were also merged by it. | The worker reads the source's keys before it starts a stream. It refuses an update or delete by such a prefix, unless that is a unique key of the target. |
| With `timestamp(3)` or `numeric(8,2)` in the target's key, deletes matched nothing. | The stored value was rounded, and the parameter was not. | The parameter is cast to the column's type, if that differs from the source's. `varchar(n)` is not, since its cast truncates. |
| With `REPLICA IDENTITY FULL` only on a partitioned table's root, deletes matched nothing. | The source describes the root, but sends the partition's key, and NULL for the rest. | A NULL in the old key stops the subscription. |

A model that fixed these found more of the kind:

- A delete also removed the target's own duplicates of the source's key. Without a unique index, it now returns its keys, and fails if one repeats. A total count would let an expired row hide a duplicate.
- The source's keys may change during a stream. If an identity is neither in the list that was read nor unique in the target, its updates and deletes are not merged, and each must match at most one row.
- Two source keys may round to one, also from `timestamp` to `date`. A batch wrote its deletes last, so one removed the row that a later insert had added. Deletes by such keys are no longer merged.
- A partition sends no old row if its own key stays. An update of the rest of the target's key then became an upsert, which left the old row. It must now find its row.

**Rejected by reasoning.** Counting rows alone: if the target has expired the source's row, a prefix matches exactly one other. Checking only the target's keys misses a target without any.
Refusing every update without an old row would stop subscriptions whose keys never change.

**Cost.** One catalog query for each stream. Deletes by a rounded key, and those updates of a partition, are one statement each. A tester of the fix, a model, measured 3,000 such deletes at 0.8 to 1.0 s instead of 0.13 to 0.25 s, also from `timestamp` to `timestamptz` and from `varchar` to `uuid`.

That tester found three more faults, now fixed:

- With `FULL` only on a root and equal primary keys, the fix had made an update of a missing row stop the subscription. Such updates are merged and upserted again.
- If the source's key gained a generated column during a stream, an insert and a delete in one batch removed another row. The key of every such pair is now looked up, at one statement for 512 of them.
- A domain over `timestamp` counted as lossless in a `date` key.

**Open.** It also found these, and no fix was tried. Both have a test that is expected to fail.

- If a partition's replica identity is another index than the root's key, an update of that key sends no old row, and the old row stays. So it does if a partition gets another key during a stream. With `FULL` on the root, the first fix stopped the subscription there, by reading; the exemption for equal keys undid that.
- A `varchar(n)` key that has lost trailing spaces does not match the source's delete.

**Limit.** A key with a generated column that the source adds during a stream is only checked by counting, until the next stream. So is one that the source has dropped before its changes are read.

**Tests.** `tests/cluster/test_subscription_keys.py`. 28 of its first 30 cases fail without the first fix.
