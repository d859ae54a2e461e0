# The guide for moving in fired triggers

**Found by** a tester (a model). The guide loaded the whole schema and then `pg_dump --data-only`, so a `BEFORE INSERT` trigger silently changed each copied row.
PostgreSQL does the same with those commands.

**Fix.** The guide disables the enabled triggers around the copy. Accepting `--disable-triggers` was rejected: its `DISABLE TRIGGER ALL` promises to turn foreign keys off too,
and its `ENABLE TRIGGER ALL` enables triggers that were disabled before. The guide also says that a publication has no `UNLOGGED` table.

**Test.** `test_moving_in.py` runs the guide's commands, with an enabled and a disabled trigger.
