# Unread rows take the memory of other statements (open for results of several large rows)

**Found by:** a model that tested the [charges for unread results](multiplied-memory.md).

**How it showed.** A few clients that did not read a large row held all of `max_node_memory_bytes`, and every other large statement got `53200`.

**Cause.** The row stayed in the socket's buffer, and was charged three times, until the client had read it. Its cursor also stayed open on the worker.

**Fix.** While statements have over a quarter of the limit, output of 2 MiB and more moves to a temporary file, and is sent from there as the client reads (`OutputSpool`). One such row does not stop its statement, which can therefore end.

**Rejected.** Ending the idle sessions would abort their transactions. Spooling whole results would let one of them take half of the volume.

**Cost.** On a node that is short of memory, large rows pass through the disk even if the client reads at once.

**What remains.** A statement with further large rows stops after the second. It keeps one row on the coordinator, instead of three, and its cursor on the worker.

**Tests.** `test_unread_results_leave_the_memory_to_others` and `test_spooled_rows_keep_their_order`. The two tests that expect `53200` for unread rows now run without room for temporary files.
`test_unread_results_of_several_large_rows_leave_the_memory_to_others` is expected to fail.
