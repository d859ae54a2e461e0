# A GIN build over large arrays aborted a worker

**Found by** a model that tested the limits, with `RLIMIT_DATA` at 1.5 GiB, eight shards and 12 arrays of 2.5 million integers.

**Cause.** `PostingBatch` collected all postings of a row, at 24 bytes each in a doubling vector, beside several copies of its tokens. Nothing charged them, and a follower builds several shards at once.

**Fix.** A batch writes whenever it has 262,144 postings, and decodes the old tokens in slices. It adds only postings of present rows and removes only others, so the result and the logs are as before.
A build over one array of 2.2 million integers grew a worker by 196 MB, and now by 129 MB. With four arrays of 550,000, it is 200 MB and 100 MB. The finder's script passes.

**Attempt without a gain.** Reserving the vector in `ListTokens` left the peak at 128 MB.

**Remaining.** One row's tokens are still in memory as a whole, several times, so this belongs to the known issue of concurrent large values near a process's limit.

**Test.** `test_postings_of_a_large_array_are_written_in_slices`.
