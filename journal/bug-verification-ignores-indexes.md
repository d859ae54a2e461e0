# W27: `verify_placements()` reads no index

Found by a model that tested storage independently. With an old leaf in the leader's index, a query gave different counts on the two placements,
and `verify_placements()` called them consistent.

Cause: the digest hashed `SELECT *` of each table. That could also read a covering index instead of the table.

Fix: it scans each table's own B-tree, and each index's through an imposter table. It leaves out rowids, and indexes that are being built.

Cost: a verification reads the indexes too.

Test: `ShardFileTest.ContentDigestCoversIndexEntries`.

**Review.** A model that did not write the change accepted this test for the finder's script. That script's set-up needs a reverted page that goes
unnoticed, which the workers now detect. No process test compares two placements whose indexes differ.
