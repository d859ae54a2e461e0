# C5: one `gen_random_uuid()` value gave away the others

The manual stated the 64-bit seed; a model that tested the known limits independently computed 99 of 99 later values from the first.

**Cause.** The values were the output of SplitMix64, which is invertible, and the seeds came from one Mersenne Twister.

**Fix.** Each statement carries a 128-bit key from OpenSSL's generator, and a UUID is the SHA-256 of the old 16 bytes and that key. Replay stays
deterministic. Entries of older versions have no key, and give their old values. `random()` is unchanged.

**Cost.** 18 bytes in each request and logged statement, one `RAND_bytes` call for each step, and one digest for each UUID. The time was not
measured. The key is always sent, because a default in a referential action can call the function without the statement naming it.

**Tests.** `test_uuid_reveals_no_other_uuid` in `tests/cluster/test_session_state.py`; `FunctionsTest.KeepsItsUuids` pins both formats.
