# Lost schema changes left rows that contradict the catalog

**Found by** a model that tested the operator's procedures independently. The lost `TRUNCATE` and the unvalidated constraints were known limits.

**How it showed.** A declared loss of metadata undid `ALTER TYPE bigint`. A value that had been stored meanwhile was then 4294967303 in text results and 7 in binary ones.
After a lost conversion and a `TRUNCATE`, a date was served as 7671. A lost `TRUNCATE` had emptied only the shards that had migrated, and `pg_constraint` called a restored check validated.

**Cause.** The [reversal](shards-ahead-of-catalog.md) compared only SQLite definitions. A widening had no schema version at all, and a conversion's comment went with the next `CREATE TABLE`.

**Fix.**

- A widening raises the schema version. A generation attaches a query to each table that finds values outside its types, and NULLs. A shard that reverses changes runs them.
- A table that fails is *suspended*: it has another name between migrations. Each later change of its columns or comment brings a new query, and a pass ends the suspension.
- A truncated or rebuilt table of several shards has a unique comment. An unknown one suspends it.
- Each column counts its conversions in the catalog, so every later definition repeats the count.
- A proven loss marks checks and foreign keys `NOT VALID`.

**Rejected.** Renaming such a table to `lost_t<OID>`, like a converted one, would have made all its rows unreachable for one wide value.
The first version passed its test only because a lost `DROP NOT NULL` in the same shard had started the reversal; a widening alone was still served.

**Cost.** A shard that has applied a lost change scans its tables once. Every migration reads the table names. After a proven loss, the operator validates the constraints.

**Tests.** In `test_lost_schema_changes.py`: `test_a_value_of_a_lost_wider_type_is_not_served`, `test_a_lost_type_change_shows_without_another_storage_class`,
`test_a_table_that_a_lost_truncate_has_emptied_in_part_is_not_served` and `test_a_restored_constraint_is_not_valid_until_it_is_validated`.

**Second fix.** A model that tried to break the fix found that any change of a column ended any suspension, so an unrelated `ALTER` accepted a partly truncated table.
The suspended table's name now has the reason. A lost `TRUNCATE` ends only by another one, or by the comment `accept_data_loss`. Any comment used to do, but migration tools set comments too.
A shard that applies several versions at once keeps the acceptance of an earlier one. The same test shows all three.

Shards that had not applied the `TRUNCATE` still answer reads by key with their old rows. That is the declared loss itself: in the surviving history, the table was never truncated.
