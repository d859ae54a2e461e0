# A large `regclass` parameter aborted a coordinator

**Found by** a model that reviewed the fix of [L7](large-parameter-blocks-event-loop.md), which caused it. No release has it.

**How it showed.** Under `RLIMIT_DATA`, a `regclass` parameter of 50 MB with 25 million parts ended the coordinator with `std::bad_alloc`. So did `regproc`, `regrole` and `regnamespace`.

**Cause.** The session is not exception-safe, so `DetachableHost::Call` runs its functions without the memory limit.

**Fix.** It refuses a text argument above 64 KiB with `54000`. Parameters up to that size are converted on the event loop, so no shorter name is affected.

**Test.** `test_an_object_name_in_a_parameter_has_a_size_limit` in `tests/cluster/test_large_inputs.py`.
