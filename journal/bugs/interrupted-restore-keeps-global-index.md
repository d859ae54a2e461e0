# An interrupted restore of incomplete shards left their global indexes valid

**Found by** a model that tested the operator's tools. The client of `restore_cluster(confirm_shards => true)` disconnected just after the restore's commit. Lookups then missed rows, and a duplicate of a unique key was inserted.

**Cause.** The call invalidated the indexes in a second command. Even without an interruption, they were valid between the two.

**Fix.** `PrepareClusterRestore` marks them in the catalog that it uploads.

**Test.** `test_no_catalog_has_a_valid_global_index_over_incomplete_shards`, which plans a query as soon as the table exists.
