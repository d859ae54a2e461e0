# A write whose request takes over 5 s to reach its worker never succeeds

**Found by:** a model that checked histories under faults independently.

**How it showed.** With the coordinator's links limited to 4 MiB/s, inserting a row of 30 MB gave 08007 after 30 s. Version 0.4.0 did the same.

**Cause.** The coordinator counts only received bytes as a sign of life, and its ping waits behind the request. So it closed the connection
every 5 s, and began the upload again.

**Fix.** A worker sends an empty response batch every 100 ms while one frame keeps arriving. The coordinator's shrinking output would be weaker
evidence, since the kernel of a paused worker accepts bytes too. Log entries between workers are split into fragments of 256 KiB, which are acknowledged one by one.

**Test.** `test_slow_upload_of_a_large_request_is_not_taken_for_silence` in `tests/cluster/test_stalled_nodes.py`.
