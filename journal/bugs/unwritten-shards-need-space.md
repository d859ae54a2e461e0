# Reads and deletes of unwritten shards get `53100` (open)

**Found by:** a model that tested the limits, on volumes of 150 MiB.

**How it shows.** With 150 tables of 30 checked columns, the first `INSERT` gets `53100`, and so do `SELECT` and `DELETE`.

**Cause.** One empty database answers the reads of all unwritten shards, but only if its script is below 256 KiB. Otherwise a read stores the schema on its
shard, as every write does.

**Fix.** That database has no triggers, which are most of a schema's text. A `DELETE` that finds no keys then writes nothing.

**What remains.** A read still needs the space if the group's tables and indexes alone exceed 256 KiB of SQL, because creating them would block the event loop. By reading,
so do a long read and a `DELETE` of so many rows that it locks every shard. Locking a shard without its schema was not tried: a later write of that transaction would have to migrate it.

**Tests.** `test_unwritten_shards_with_large_checks_are_readable_on_a_small_disk`. Its counterpart with large indexes is expected to fail.
