# C29: large results and rows abort a coordinator

**Found by** a model that tested clients and connectors.

**How it showed.** A row of 60 timestamp arrays, 30 MB as stored, aborted a coordinator under `RLIMIT_DATA`. With 175 it blocked an SQL thread for 25 s, and
sent a negative message length. So did a `COPY` row of 125 MB abort it, and bursts of queries with large values.

**Cause.** A row was charged by its stored size, and encoded on the event loop without a bound. A `COPY` row stayed in all the reader's buffers while its
request was built. An allocation that the limits had admitted could still fail, and nothing caught that.

**Fix.** `RowOutput` encodes for queries and `COPY TO` alike. It queues what exceeds 4 MiB of output, and encodes a large row in the background, as a
statement with its own limits. A message above 2 GiB gets `54000`. A large `COPY` row is decoded in the background too, and its buffers are freed before it is
sent. Inside a statement, a real allocation failure is `53200`.

**Cost.** A large row waits for a background thread. A write outside a transaction block whose result cannot be encoded has already committed, so it gets `08007`.

**Test.** `test_the_text_of_a_row_is_charged`, `test_a_committed_write_whose_result_is_too_large_reports_that` and
`test_a_large_copy_row_needs_room_in_the_process` in `tests/cluster/test_large_inputs.py`.
