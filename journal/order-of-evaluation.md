# Steps against PostgreSQL's order of evaluation

A plan is a list of SQLite statements that run one after another. PostgreSQL runs one tree on demand, and
its foreign key triggers at the end. Version 0.3 showed the difference in four ways.

## A subquery that no row needs

`CASE WHEN (SELECT min(v) FROM t) > 0 THEN (SELECT sum(10 / v) FROM t) END` failed with `22012`, because both
subqueries were steps.

| option | verdict |
|---|---|
| Run a step only if its CASE condition holds | The condition may depend on each row of a later step. |
| Let the reading step ask for the rows, and start again | A second round on every shard, and a write cannot simply start again. |
| Run the step, and keep its error for the reader | Chosen. |

The error becomes three parameters of the reading step, whose input is
`kintsugi_rows(CASE WHEN ?1 IS NULL THEN -1 ELSE kintsugi_raise(?1, ?2, ?3) END)`. So it is raised when a scan
starts, and workers need no change. The step still takes its time, and the error loses its hint.

The first version raised at once any error whose step chooses shards or gives a LIMIT. Further cases showed that this
fails inside an unused branch too, so such a step now inherits the error and defers it in turn. Deferring every read
would be simpler, but would put the guard into every merge step and every `INSERT ... SELECT`.

## Foreign keys between two writes

`WITH l AS (DELETE FROM loads ...) DELETE FROM pallets ...` failed with `23503` after its first step.

| option | verdict |
|---|---|
| Reorder the writes | No order suits a changed key on both sides, or two tables that reference each other. |
| Return the shard's queued checks to the coordinator | New state in responses, stored results and evicted transactions. |
| Ignore that constraint's violation, and query for orphans in a last step | Chosen. |

A check is postponed only if the later write can satisfy it, so inserting a parent and then its children costs
nothing more. The query reads the keys that the earlier write returned. After an update of parent keys it reads the
whole child table, because `RETURNING` has no old values.

We first allowed a write of a table that a later write's cascade also changes. The differential test showed that
PostgreSQL's outcome then depends on the order of its trigger queue, so that stays refused.

## Reads beside a cascade

A subquery in `RETURNING` saw the effect of `ON DELETE CASCADE`. Scans of the written table were already read before
every write, and now those of its cascade's tables are too. That also lifted the refusal to read such a table beside
a data-modifying `WITH` query.

## A row that an upsert meets twice

Version 0.3 raised `21000` if two proposed rows had one key, which took two window functions. PostgreSQL's rule
concerns the existing row: it fails if this statement wrote it. The two differ when `DO UPDATE` changes the key or has
a condition. Now `RETURNING` adds each written row's identity to a set, and `DO UPDATE` tests it. That needs no sort,
and no refusal of repeated keys with `WHERE`. It costs one returned NULL per row, and the set's memory.
