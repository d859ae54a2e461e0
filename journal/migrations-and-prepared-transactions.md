# Migrating a shard that has a prepared transaction

## Problem

A migration waited for the shard's prepared transactions, and every request waited for the migration. With the deciding
shard down, one `CREATE INDEX` therefore stopped all keys of a healthy shard (`test_prepared_migrations.py`).

## Options

| option | verdict |
|---|---|
| Fence every shard before any schema change commits | No schema change while any shard is down. Not built. |
| Run statements on the old schema meanwhile | Wrong after `TRUNCATE`, and impossible for new columns. Not built. |
| Migrate if only indexes and triggers change | It leaves `ADD COLUMN`, `TRUNCATE` and `DROP`. |
| Migrate, and adapt the prepared statements when they commit | Chosen. |

This became possible once prepared statements ran no triggers and named their rows. After a migration their changes of
dropped tables are skipped. Their effect digests are not compared, because they cover added columns; that is the cost.

Two cases still wait, now with a timeout: dropping the primary key of a table that the transaction wrote, whose inserted
rows would have no replicated row id, and a transaction that version 0.3 prepared.
