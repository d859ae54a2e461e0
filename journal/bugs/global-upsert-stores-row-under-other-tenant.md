# An upsert on a global key stored a row under another tenant

**Found by** a tester (a model). Two rows of one `INSERT` proposed a key that tenant 1 owned. The first row's `DO UPDATE` freed the key, and the second was inserted with `tenant_id = 1`.
A `CHECK` on the distribution column could also fail with a false `23514`.

**Cause.** The source gives a proposed row the distribution value of its key's owner, and assumed that the row then conflicts on that shard.
The fixer (a model) found a second case: if the index's expression or predicate reads the distribution column, the changed row has another key, and one row suffices.

**Fix.** A row that needs another distribution value gets `0A000` if it may not conflict, or would fail a check. Rows with the owner's value are unaffected.
Sending a key's second row to its own shard would often give PostgreSQL's answer, but not if `WHERE` skips the first.

**Cost.** An upsert of several rows that assigns key or predicate columns sorts them by key. Its duplicates may get `0A000` where PostgreSQL has `21000`.

**Test.** "ON CONFLICT never stores a row with the distribution value of another" in `sql_corpus/global_indexes.sql`.
