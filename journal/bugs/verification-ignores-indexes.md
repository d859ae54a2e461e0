# W27: `verify_placements()` reads no index

Found by a model that tested storage independently. With an old leaf in the leader's index, a query gave different counts on the two placements,
and `verify_placements()` called them consistent.

Cause: the digest hashed `SELECT *` of each table. That could also read a covering index instead of the table.

Fix: it scans each table's own B-tree, and each index's through an imposter table. It leaves out rowids, and indexes that are being built.

Cost: a verification reads the indexes too.

Test: `ShardFileTest.ContentDigestCoversIndexEntries`.

**Review.** A model that did not write the change accepted this test for the finder's script. That script's set-up needs a reverted page that goes
unnoticed, which the workers now detect.

**The finder's script is wrong now, and so is its control.** Both demand that the placements stay different after a page is reverted. The worker now finds that page by its checksum, and
repair makes them equal. The unit test alone was weaker than the script. `tests/cluster/test_index_verification.py` reverts the same leaf in a real worker's file. Without
the checksum file, it makes the script's demand, `is_consistent = false`. With it, it demands the right count, a reported fault, and equal placements after the repair.
