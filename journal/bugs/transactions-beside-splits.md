# A split fails one kind of write, and long transactions postpone it (open)

Both are limits of the design that [the manual](../../docs/splits.md#what-clients-see) states. `test_open_split_issues.py` tests the second. The statements that were tried for a test of the first did not reproduce it.

- A write that has called a function with side effects cannot run again as a whole. If it follows another write of its transaction, and has taken a snapshot, it gets `40001` at a cutover.
- A cutover aborts no transaction, and delays new ones only for a bounded time. So transactions of over 1 s without a gap postpone it.
