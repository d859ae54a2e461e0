# Memory and disk space that no limit counts

**Found by:** a model that tested or reviewed the fixes independently.

**How it shows.** With an unprivileged role, 1,500 MiB of memory and 400 MiB of disk for each node:

| trigger | effect |
|---|---|
| Four checks with a constant of 900 kB on 128 shards | Both workers abort. |
| One such check, validated on 512 shards | The coordinator aborts. |
| 13 sessions that each send 60 MiB of an unfinished message | The coordinator aborts. |
| A catalog of 9 MB, and 80 open schema transactions | The coordinator aborts. |
| 240 MB of reference rows | The coordinator aborts. |
| Four conversions to 160 MB each, or 300 indexes on 400 empty shards | Placements become faulty. |
| A transaction that overwrites one row very often | The log fills the disk. |

**Cause.** By stack traces and reading: each open shard's schema, the requests of `VisitShards`, receive buffers, a session's
current catalog and reference pages are uncharged. `CheckWorkers` ignores committed migrations and the schema's own pages.

**Status.** The [first five](multiplied-memory.md) and the [last](transaction-entry-fills-disk.md) are fixed and tested.

So is the [space of migrations](migrations-share-free-space.md).
