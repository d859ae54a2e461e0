# Address space that the allocator retained aborted nodes (one form is open)

**Found.** A model that reviewed the fixes of the memory limits found the first two rows. The model that fixed them found the later forms.

jemalloc keeps the addresses of freed memory, and `RLIMIT_DATA` and `RLIMIT_AS` count them. After a few large statements, a node could map nothing more, though its memory was free.

| how it showed | cause | fix |
|---|---|---|
| A worker aborted during an ordinary load. | The page cache maps 258 MiB at a time, outside the allocator. | If that fails, it takes its chunks from the allocator. |
| A coordinator aborted in its first `COPY` that spilled. | A lane started its first thread on demand, and the stack could not be mapped. | A node starts one thread for each lane. |

**Cost.** Up to 7 more idle threads on a coordinator and 14 on a worker. Each stack has 8 MiB of address space.

**Tests.** `tests/cluster/test_retained_address_space.py`.

## Fragmented addresses

jemalloc served allocations from 8 MiB on from an arena of their own, whose retained addresses smaller ones could not use. `CheckProcessHeadroom` counted half of them as reusable, so a small allocation could fail.

A stress test showed that one arena is not enough. Three clients each sent 30 random statements with values of 1 to 60 MB to nodes with 600 MiB of room under `RLIMIT_DATA`.

| allocator | runs in which a node aborted |
|---|---|
| One arena, and a trial allocation in the check | 8 of the 19 that ended; 131 statements of the other 11 were refused for the rlimit |
| The same with `retain:false` | 0 of 24; 22 statements of all were refused |
| The fix below | 1 of 24, also with each of the two checks of parameters |

jemalloc maps ever larger ranges and does not merge them, so their free parts do not hold a large value.

**Fix.** One arena, which purges large ranges at once. A node that starts under either rlimit also unmaps free ranges of at least 1 MiB (`allocator.cc`). Smaller ones stay, since `vm.max_map_count` limits the holes.
A subscription's command gets `53000` if its thread cannot start, and its worker tries again.

**Cost.** Under an rlimit, the heap grows by more system calls; that was not timed. Other nodes keep jemalloc's retention.

**Parameters.** A request copies its parameters up to four times. A check before that did not help: four clients with parameters of 40 to 60 MB aborted the coordinator in 3 of 3 runs, and in 0 of 3 with one SQL thread.
So the threads counted on the same room. The check now includes what the others are about to copy (`ParameterCopies`), and that case passed 9 of 9 runs.

**What remains.** The mixed stress test still aborted the coordinator at the same place. We suspect allocations of other kinds, whose checks reserve nothing either.
So `test_concurrent_large_parameters_fit_or_are_refused`, which has those four clients, is still allowed to fail. Also, jemalloc reads that option only at its start. A limit that `prlimit` gives a running node has the first row's behaviour.
