# One large row of a publisher aborted each primary in turn

**Found by** a tester, a model.

**Symptom.** Under an `RLIMIT_DATA` of 1.5 GiB, the source inserted a `bytea` of 150 MB. The primary ended with an uncaught `std::bad_alloc`. The next one read the same change, and the cluster lost its majority.

**Cause.** A subscription's thread holds about six copies of a message: in libpq, decoded, escaped and on its way to the target. None was checked, in the stream or in the first copy.

**Fix.** `BlockingClient::ReadCopyData` counts libpq's allocations as a statement's. libpq reserves a whole message once it has the header, so one above that limit is refused before it has arrived.
From 1 MiB on, the process must also have room for the further copies. A failed allocation is caught too. Each case stops only the subscription, with `53200` or libpq's own error.

**Cost.** libpq doubles its buffer, so a message of over about half of `max_statement_memory_bytes` may be refused, even if its table is not subscribed.

**Test.** `test_a_row_beyond_the_memory_stops_only_the_subscription`.
