# Reads and deletes of unwritten shards get `53100` (open)

**Found by:** a model that tested the limits, on volumes of 150 MiB.

**How it shows.** With 150 tables of 30 checked columns, the first `INSERT` gets `53100`, and so do `SELECT` and `DELETE`.

**Cause.** One empty database answers the reads of all unwritten shards, but only if its script is below 256 KiB. Otherwise a read stores the schema on its
shard, as every write does.
