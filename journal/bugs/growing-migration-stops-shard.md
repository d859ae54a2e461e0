# A conversion or an expression index that does not fit commits, and stops the shard

**Found by** a model that tested clients and limits independently.

**How it showed.** On volumes of 600 MiB, `ALTER TYPE ... USING repeat(body, 50000)` committed. So did a transaction that loaded a table and indexed
`repeat(body, 30)`. Both placements then failed with `No space left`, and other owners' tables on the shard were unreadable.

**Cause.** The [check of the space](table-rewrite-fills-disk.md) was skipped if eight times the shard's file fitted, and counted an index expression as its columns.

**Fix.** The estimate evaluates index expressions, under the index's predicate. The file's size replaces the scan only for committed, unconverted rows
without initial values or expression keys, and the factor grows with the number of keys.

**Same mistake elsewhere.** A unique index that a trigger had stood in for counted as existing. The rows that a distribution moves, and the
copy that a transaction makes when it uses a converted table, are ordinary writes, which get `53100`.

**Cost.** Those changes always scan the table once more.

**Test.** `tests/cluster/test_migration_space.py`.
