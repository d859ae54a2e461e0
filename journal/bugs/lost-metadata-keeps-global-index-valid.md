# A global index and a domain's check stayed valid after lost metadata

A tester, a model, dropped a unique global index, wrote rows, and lost that drop with the coordinators' disks. The index was back: a lookup missed a row, and a duplicate was accepted. After a lost `REINDEX` or `TRUNCATE`, lookups and `verify_placements()` failed with `no such table`.

Shards apply a schema change at their next request, so some still had the old entries, and others had dropped them. `MarkEntriesLost` marked only constraints. It now makes every global index invalid, as `accept_data_loss` does for a group. It runs only once a node has named an entry that the generation lacks, so a recovery that lost nothing keeps its indexes, like its constraints. The previous release has no global indexes, so its entries replay as before.

Cost: after any proven loss, even of entries that changed no schema, a table with a unique global index refuses inserts until `REINDEX TABLE`. Sparing a group would need proof that none of its shards has an unknown schema version. Workers do not report that, and a lost entry can also be an `accept_data_loss`.

The tester also saw a domain's check with `convalidated` true over a violating row. The hidden checks that apply it to columns were `NOT VALID`, but `pg_constraint` printed a constant, and `ALTER DOMAIN ... VALIDATE CONSTRAINT` did nothing. The view now derives the flag from the hidden checks. That statement and `SET NOT NULL` validate them.

Tests: `test_lost_entries_invalidate_global_indexes`, `test_a_global_index_is_rebuilt_after_a_lost_truncate`, `test_a_restored_domain_check_is_not_valid_until_it_is_validated`, `GenerationTest.GlobalIndexIsInvalidOnlyAfterProvenLoss`.
