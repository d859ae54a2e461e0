# D56: A snapshot read does not report a damaged log record

Found by reading, by a model that tested storage independently. This file covers only that half of D56.

Cause: `SnapshotReads::SendPart` took every failure to build a view for a lost snapshot, including `XX001` from the log.

Fix: a damaged record is reported as a fault of the placement, which is then repaired.

It was not reproduced, and has no test: the record must be damaged in the second between its sync and the file's next commit, or under a pinned snapshot.
