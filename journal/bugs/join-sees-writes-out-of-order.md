# W16: a one-shard join saw a session's writes out of order

**Found by** two models: one audited a cluster's history, and one followed other testers' leads.

**Symptom.** A session updated a reference table and then a distributed row. A join of the two on that shard, sent before both and
delayed, returned the second write without the first.

**Cause.** A statement that is one request takes no snapshot, and uses its worker's latest reference rows. A write waits only
for the reference tables that it uses, so a shard can be ahead of its worker's reference rows.

**Fix.** Each request carries its sender's latest reference version. A leader remembers the highest of its writes. A statement
that names reference tables, and that such a write has overtaken, waits until the worker has that version. This covers
writes and `FOR UPDATE`, which could not simply be repeated with a snapshot. Making every write wait for the latest version
was rejected: a large reference write would then stall all writers.

**Cost.** About four bytes in each request.

**Test.** The simulator's scenario `overtake_reference_join` catches the removal of `references_follow_shard_writes`.
