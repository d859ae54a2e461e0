# D56: State mismatches after concurrent schema changes

**Found by** a model that tested schema changes independently. It counted 70 mismatches with PostgreSQL in interleaved
sessions, and did not examine them. Its generator was not kept, so those cases could not be repeated.

**Examination.** `tests/cluster/test_interleaved_schema_changes.py` interleaves a transaction with another session's
statements on tables, views, indexes, sequences and roles. Command tags, skipped objects and the final state must match
some order of the statements on PostgreSQL. On 0.4.0, 11 of 24 seeds of 150 rounds fail. With
[the comparison of replays](commit-resolves-names-again.md), 6 still failed, all in one way.

**Cause.** Two sessions could both report that they had dropped an object, because the comparison accepted a drop that
another session had already made.

**Fix.** That replay gives `40001`. All 24 seeds then pass.
