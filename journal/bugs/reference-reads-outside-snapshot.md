# W15: two kinds of statement read reference tables outside their snapshot

**Found by** a model that tested concurrent transactions independently.

**Symptom.** A statement saw a session's second write without its first, if one was to a shard and one to a reference table.

**Cause.** A reference write read the other reference tables at their latest version. A query in a transaction that had written a
reference table read all of them as of its admission, which precedes its snapshot.

**Fix.** Both now apply the transaction's own writes to the snapshot's rows (`SchemaTransaction::AddPrivateReferences`). The
tables that it writes are locked before any snapshot, so they are the same in both versions.

**Cost.** The transaction's reference writes are applied again for a step if another reference write came in between.

**Tests.** The two tests of snapshots in `tests/cluster/test_reference_visibility.py` fail with 0.4.0.
