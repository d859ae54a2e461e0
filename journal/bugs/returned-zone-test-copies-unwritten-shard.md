# A test failed when a returning zone had led an unwritten shard

**Found by** a run of the whole test suite. Beside other load, the test then failed 5 of 48 times, and 9 of 48 on a078d397.

**Cause.** `test_a_returned_zone_catches_up_from_the_log` requires that no byte is copied. It never wrote the shard of the plain tables, and that shard sometimes got a copy of its two pages:
its returning worker had no entry to continue from.

**Fix.** The test writes that shard too, and keeps its assertion for all shards. It then passed 96 of 96 times.
