# W52, W53, W58: values and definitions lost a name, a length or a collation

**Found.** By a model that compared statements with PostgreSQL.

| how it showed | cause | fix |
|---|---|---|
| W52: `format`, `concat`, `\|\|` and the JSON functions printed a `regclass` as its OID. | They ran on a shard, which has no catalog. | Their argument is cast to `text`, which the coordinator does. All `reg*` types and their arrays are covered. |
| W53: a dump turned `bpchar` into `character(1)`. | `format_type` ignored that a modifier of -1 was given. | It prints `bpchar` and `"bit"`, as casts and defaults do. |
| W58: `ILIKE ANY` ignored `COLLATE "C"`. | Only scalar operators chose their variant. | Both call one function. |
| `varchar_pattern_ops` showed as `text_ops`, and a dump dropped it. | The class was not stored. | It is, for new indexes, and it must fit the key's type. |

**Cost.** An expression that prints a `regclass` column moves its rows to the coordinator. Where that is impossible, as in a check or `DO UPDATE`, it gets `0A000`.

**Tests.** `tests/cluster/sql_corpus/rare_forms.sql`. `test_migration_tools.py` no longer removes the classes before it compares.
