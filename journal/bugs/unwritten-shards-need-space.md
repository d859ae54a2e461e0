# Reads and deletes of unwritten shards get `53100` (open for mass deletes)

**Found by:** a model that tested the limits, on volumes of 150 MiB.

**How it shows.** With 150 tables of 30 checked columns, the first `INSERT` gets `53100`, and so do `SELECT` and `DELETE`.

**Cause.** One empty database answers the reads of all unwritten shards, but only if its script is below 256 KiB. Otherwise a read stores the schema on its
shard, as every write does.

**Fix.** That database has no triggers, which are most of a schema's text. A `DELETE` that finds no keys then writes nothing.

A larger schema, or one that a long read needs, is built once in the background, as an image in the page pool. All unwritten shards of the group read that. It is dropped after 10 to 20 s without a read.

**What remains.** A statement that locks a whole unwritten shard still stores the schema there, and so does a serializable transaction that has read it and commits a write. Its `PREPARE` or decision would otherwise be logged before the schema,
and repairs, splits and index builds take a shard without a schema for one without such entries. That change was designed, and not built.

**Tests.** `test_unwritten_shards_with_large_checks_are_readable_on_a_small_disk` and its counterpart with large indexes. `test_a_mass_delete_passes_unwritten_shards_on_a_small_disk` is expected to fail.
