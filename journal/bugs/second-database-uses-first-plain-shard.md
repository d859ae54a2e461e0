# Code took shard 1 for the plain shard of every database

Two testers, which were models, found these in a database made by `CREATE DATABASE`, whose plain tables have a shard of their own.

| action | effect |
|---|---|
| `split_shard` of that shard | The entry committed, and every primary then crashed on the missing distribution column, also after a restart. |
| Using a table after distributing it in the same transaction | `XX000`: the copy read shard 1. |
| A dump | It named the first database's placement count, and its restore raised that one. |

Each place now takes the group from the table or the database. The constant remains in the bootstrap, and in a worker's guess whether a request is a scan, which affects only scheduling.

Test: `test_second_database.py`.
