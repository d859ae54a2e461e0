# D75: a cursor or a suspended portal passed the guard of `restore_shard`

**Found by** a model that ran the query of the manual in psql with `FETCH_COUNT`. Shards whose workers were only down were overwritten.

**Cause.** The flag "has read a system view" lasted for one statement. `DECLARE` read the view, and `FETCH` made the calls.

**Fix.** The pending rows keep the flag, and each fetch has it. Keeping it for the transaction was rejected: a client that previews and then names a shard in one transaction would be refused.

**Cost.** None. **Test.** `test_restore_safety.py::test_no_construct_lets_a_system_view_confirm_an_intact_shard`, which also covers functions and `DO`.
