# Address space that the allocator retained aborted nodes (one form is open)

**Found.** A model that reviewed the fixes of the memory limits found the first two rows. The model that fixed them found the open form.

jemalloc keeps the addresses of freed memory, and `RLIMIT_DATA` and `RLIMIT_AS` count them. After a few large statements, a node could map nothing more, though its memory was free.

| how it showed | cause | fix |
|---|---|---|
| A worker aborted during an ordinary load. | The page cache maps 258 MiB at a time, outside the allocator. | If that fails, it takes its chunks from the allocator. |
| A coordinator aborted in its first `COPY` that spilled. | A lane started its first thread on demand, and the stack could not be mapped. | A node starts one thread for each lane. |

**Cost.** Up to 7 more idle threads on a coordinator and 14 on a worker. Each stack has 8 MiB of address space.

**Tests.** `tests/cluster/test_retained_address_space.py`.

## Open

jemalloc serves allocations from 8 MiB on from an arena of their own, even with `narenas:1`. Smaller ones cannot use the addresses that this arena retains, but `CheckProcessHeadroom` counts half of them as reusable.
So a small allocation can fail and abort the node. `test_small_allocations_reuse_the_addresses_of_large_ones` shows it, by lowering the limit of a running coordinator to 4 MiB above its size.

With `MALLOC_CONF=oversize_threshold:0`, which disables that arena, such a `COPY` passed (one run). It is not the default, because that arena also returns large allocations to the kernel at once, and the effect on resident memory was not measured.

From reading the code: the commands and workers of subscriptions start threads of their own, and a failure to map their stacks is not handled.
