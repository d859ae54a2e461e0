# Four checks that had been loosened

**Found by** a model that reviewed the history of the tests.

| check | was | now |
|---|---|---|
| The simulator's lock release | It disconnected the running clients after 4 s, and made 30 attempts of 5 s after any error. | No client is disconnected. A live coordinator must answer within 5 s in all, and only class 40 is tried again. |
| The simulator's sessions | They accepted classes 08, 40, 53, 55, 57, 58 and `XX001` in every run. | Each SQLSTATE needs its cause earlier in the run: a full disk, damage, an allocation fault, or the connection's own timeout. Before the first fault, `40001` must name a conflict. |
| The black-box lock release | A takeover was not checked if its shard was down after 9 s. | It has 10 s from the last time that its shard was seen down. |
| The black-box lock holders | They had their own co-location groups from the start. | They are in the lists' group, each on a key that no other table has. |

The first three found no violation in the product.

The holders' move gave writes over the 2 s bound of a cutover. We first took that for a flaw of the check, which would measure lock waits instead of repair, and
moved them back. It was [a fault of the product](unfiltered-row-lock-takes-shards.md).

**A changed workload.** The black-box checker's invalid migration sometimes added its `CHECK` to a table with pending deferred checks. That now gives
`55006`, as in PostgreSQL, and failed two fault tests. In that order it now runs `SET CONSTRAINTS ALL IMMEDIATE` first, and must still get `23514`.

**Review.** A model that wrote none of the four changes found the three changed checks stricter. It accepted `23503` in `hide_reference_write`, which is allowed
only while the parent's insert is unacknowledged. It also confirmed these by reading, and the last by running it:

| check | state |
|---|---|
| Linearizability of reference tables, the deferred-key workload, the benchmark's loader, the advisory lock fault test | Restored. |
| The differential test | Only `0A000` is a refusal. |
| The random schema change test | It keeps failing statements under a savepoint, and compares distribution calls. |
| The simulated operator | An accepted loss without a fault that explains it is a violation. |
| The lock holders, and [the slow-worker scenario](false-suspicion-and-flapping.md) | Not restored at the time of that review. |
| Lost updates under a row lock | With 0.4.0, 25 s of black-box load reported 184 lost writes, 11 of them to a reference list. The simulator catches the removal of both rules. |
