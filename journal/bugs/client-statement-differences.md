# Small differences in statements that clients send

**Found by** models that tested clients and earlier fixes independently.

| how it showed | cause | fix |
|---|---|---|
| A transaction with a shard write got a false `23503` at `COMMIT`, if one reference cascade broke a deferred key and the next repaired it. | `COMMIT` and `SET CONSTRAINTS` made the keys immediate before they ran the pending cascades. | The modes change after the checks. |
| `TRUNCATE ... CASCADE` ignored a cursor or pending checks on a referencing table. | Only the named tables were tested. | It follows the foreign keys, and gives `55006`. |
| Any rename made a transaction forget its pending checks, and so their `55006`. | They are known by name. | They follow the rename. |
| `DISCARD ALL; SELECT 1` succeeded. | Only an explicit block counted. | `25001`. In a pipeline, it begins no transaction. |
| `CREATE INDEX CONCURRENTLY` after an empty statement of a pipeline gave `25001`. | The empty statement began a transaction. | It does not. |
| A view that selects a column twice reported the second one's number for both. | They were one variable. | The second is a copy. |
| `pg_locks` with `NOT granted AND mode = ...` missed a waiting `DROP TABLE`. | The wait graph has no modes. | That search is refused. |
| SQLAlchemy 2's reflection, Sequelize's connection set-up and Kysely's introspection got `0A000`. | `pg_index.indclass`, `SET TIME ZONE INTERVAL` and `has_schema_privilege` were missing, and `pg_opclass` was silently empty. | They exist. These constructs are tested, but the three clients were not run again. |

**Left as they are.** `CREATE INDEX` under a cursor with `WHERE false` gives `55006`; PostgreSQL's success depends on its plan. `ALTER TYPE ... USING` accepts a `varchar(n)` column with `DEFAULT NULL`,
which PostgreSQL refuses; the default stays `NULL`.

**Cost.** None known.

**Test.** `tests/cluster/test_client_statements.py`, and `test_deferred_key_may_break_between_the_cascades_of_a_mixed_transaction` in `tests/cluster/test_pending_checks.py`.
