# A dump did not load, and databases shared a default group

A model that had not written the code found both.

| bug | cause | fix |
|---|---|---|
| `pg_dump` succeeded, but wrote a domain or a function before the function that its check or default calls. | `pg_depend` had no rows for those calls. | Each stored expression now depends on the functions and types that it names. A function that moves forward needs its own types first, so it has rows for them too. |
| The dump refreshed a materialized view before the one that it reads. | `pg_dump` starts that search from the view's own row in `pg_depend`, and there was none. | A view depends on its schema, as in PostgreSQL. |
| `set_placement_count` or a split in one database changed another's tables. | The default co-location group was chosen by type and counts alone. | A group with a table of another database is skipped. Groups that are already shared stay so, and take no further table by default. |

Tests: `sql_corpus/objects/dump_order.sql`, and `test_each_database_has_its_own_default_colocation_groups`.
